# A deaf replica was marked early

- **Found.** By a review of pairs (K60, [2240](2240-testing-pairs-and-deploy.md)). It was marked after 3 s in place of 10.
- **Cause.** A replica that hears nobody closes its links, and the leader took that for the end of its process.
- **Fix.** One that stands for election while it answers nobody is known to run. Its closed link does not shorten the delay.
- **Test.** `a_deaf_replica_is_marked_no_sooner_than_a_silent_one`, for leaders and followers.
- **Cost.** If a deaf replica is then killed, its mark still takes the 10 s.
