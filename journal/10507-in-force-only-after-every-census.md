# A suspension was said to be in force, and was not

**Found by** three independent tests.

**How it showed.** Passes went on while the registrar was down, or it had just been recovered. `suspend` said `is_in_force: true`, and the wallet paid 60,000 away.
Also, a wallet that opened its channel just as passes went on had no pass for good, and so no limit, and could not be suspended.

**The cause.** A wallet with no seat had no relay that lacked the change. And a request was checked when it came, while the wallet became a member only with its signature, so the one census could fall between them.

**The fix.** Each relay tells the registrar when its census is done, and under which directory. A pass is in force once every relay that has not ended has done so, and none that may still let the wallet pay lacks the change.
For a wallet with no seat that must be under the latest directory, as the registrar may have missed passes going off and on. Asking that for every wallet would let one dead relay, and any new directory, put all passes in doubt.

No offer of a channel outlives a change of the rules any more ([10504](10504-a-daemon-never-heard-of-a-new-policy.md)), so no member falls behind the census. The upgrade makes the census again, for those that 0.9.0 has missed.

**The tests.** `a_suspension_is_in_force_only_once_every_relay_has_named_its_wallets`, and the one after it.
