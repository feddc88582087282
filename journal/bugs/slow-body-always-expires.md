# A submission whose body took over 60 s always expired

**Found by** the independent tester of the [attempt deadlines](effect-after-unavailable.md), which introduced it.

**Symptom.** `sssp` with 1.7 MB of sources over 200 kbit/s exited with 4 on a healthy cluster: "Deltaspan-Deadline has passed".

**Cause.** The deadline is sent before the body, and no attempt got more than 60 s. Python had the same limit.

**Fix.** After an expiry, attempts get three times the duration of the expired one, from 30 s to 11 minutes. A node receives a body for 10 minutes at most.

**Tests.** `AttemptExpiryTest.extendsLifetimeBeyondTheDurationOfASlowAttempt` and `test_extends_lifetime_beyond_the_duration_of_a_slow_attempt`.

**Cost.** Such a body is sent twice. If the longer attempt gets no answer, a failing call waits for its expiry.
