# One missing locale garbled arguments

**Found by** the independent tester of the clients.

**Symptom.** With `LANG=C.UTF-8` and an `LC_TIME` that is not installed, as ssh forwards it, `Zürich` arrived as `Z??rich`.

**Cause.** `locale charmap` answers for `LC_CTYPE` alone, but the JVM runs in ASCII if any category cannot be set.

**Fix.** `bin/deltaspan` also selects `C.UTF-8` if `locale` warns.

**Test.** `ScriptTest.assertUtf8ArgumentsWorkInAsciiLocale`.

**Cost.** None.
