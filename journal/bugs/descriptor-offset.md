# Rows exported to `/dev/fd/3` were overwritten by its next write

- **Found by** the independent tester of the clients.
- **Symptom.** After `{ deltaspan export JOB --output /dev/fd/3; echo END >&3; } 3>all.csv`, the file began with `END`. The exit code was 0.
- **Cause.** The JDK exposes only the descriptors 0 to 2, so the command opened the file again, with an offset of its own.
- **Fix.** It then moves the inherited offset to the end.
- **Test.** `test_advances_the_offset_of_a_descriptor`.
- **Cost.** A Java program that writes to such a path without `--enable-native-access` gets the warning of the JVM.
