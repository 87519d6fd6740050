# A forced stop stopped nothing beside a dead host

- **Found.** By an independent test of the operator's tools.
- **Cause.** It first compared the plan with every host's.
- **Fix.** It compares and stops those that answer, and then fails with the names of the rest.
- **Test.** `a_forced_stop_stops_what_it_reaches_and_names_the_rest`.
