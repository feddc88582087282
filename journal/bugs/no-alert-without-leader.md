# No documented alert fired without a leader

- **Found by** a model that used the product as an operator.
- **Symptom.** With three of five voters down, every alert of the manual stayed silent.
- **Cause.** All of them compared cluster metrics, which only a leader can give. Without one the scrape fails and the series disappear.
- **Fix.** The manual's first rule is now on the scrape itself, `up{job="deltaspan-cluster"} == 0`.
- **Check.** A real Prometheus scraped five nodes with a monitor token, and three voters were killed. The new rule fired, and the old ones on voters, nodes and `accepting_jobs` did not.
- **Test.** `DashboardTest.marksThePageAsStaleWithoutALeaderOrAnAnswer` requires the scrape to fail, which the rule depends on. No test runs Prometheus.
