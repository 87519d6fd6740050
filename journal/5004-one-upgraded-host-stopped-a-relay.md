# One upgraded host stopped a relay

- **Found.** By an independent test of the deployment's fixes. After `apply HOST` and one failover, both replicas of 0.7.0 ended again and again, as they cannot read the leader's records.
- **Cause.** The build still called itself 0.7.0, so `deploy` could not tell the releases apart.
- **Fix.** The version is 0.8.0. While a replica of 0.7.0 runs, `apply` refuses to leave its host out. With the new program on every host, such a replica ends at most once, and returns as the new release.
- **Test.** `no_host_is_upgraded_alone_while_a_replica_of_0_7_0_runs_on_another`.
