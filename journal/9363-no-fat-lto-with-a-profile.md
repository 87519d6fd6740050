# No fat LTO with a profile

Journal 9001 left it open why a profile-guided build with fat LTO had not ended after 30 minutes. The script now logs its steps, and d3a52f2e ran on 32 cores of its own, at first beside a release build.

| Step | took |
| --- | --- |
| The counting build, with the profile `servers` and `-Clto=thin` for its last crate alone | 6 min 47 s |
| A storm of 45 s on two relays and four towers, and merging its counts | 59 s |
| The build by those counts, with fat LTO | Stopped after 17 minutes |

So the training does not hang, and the last build is what takes so long. It is not known whether it would end. A release build took 3 minutes there.

Fat LTO gained 4% by itself (2902). Operators cannot be told to run a command that nobody has seen end, so the script uses the release profile again, with which 2902 measured 8%.
It keeps the storm, the log and a limit on the training's time. **In that form it has not been run from end to end, and its gain has not been timed again.**

`deploy apply` warns if it copies a program that the script did not build. It does not refuse, as such a program is only slower.
