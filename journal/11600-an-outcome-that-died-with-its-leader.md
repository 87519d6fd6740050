# An outcome that died with its leader

**Found** by [the jam's rig](10100-the-jam-on-one-machine.md). On 436afd25 it missed no payment, but seeds 4101 and 4103 each had one payer that was not told within its 30 s.

**How it showed.** On seed 4101 the payee revealed at 70.39 s, and the site of the payer's leader was lost at 70.68 s. The payer had been idle since 54 s, and showed the outcome at 104 s.

**Cause.** A new leader summoned a payer whose outcome it decided itself, and payees that had mail. If the last leader had committed the outcome and died before it arrived, nobody called the payer.
That one found the new leader by its next ping, up to 24 s later, and then stood in line behind the slow host. The logs do not name the leader that decided, so this was inferred from the times. The window is about one commit long, which fits one payer in a run.

**Fix.** The roster of sessions that the next leader must summon now also has each session whose phone has said nothing since it was told an outcome. A payer that has heard one writes a page of its diary. That costs two small writes for each outcome of a payer that is online, in turns that write anyway.

**A first form was wrong.** It kept a session listed until the payer's `OutcomeStored`. On a busy relay that comes only when the hold is settled, up to a minute later, so a new leader summoned a minute's payers at once.
The rig then paid 333 a second in the 10 s after the site's loss, where it pays 450, and four brakes came on.

**Not built:** summoning the payers of all payments that a new leader takes up. It needs no write, but misses an outcome that was lost on its way after the payee's relay had taken its verdict.

**Test.** `a_new_leader_summons_a_payer_that_may_not_have_heard_its_outcome`.
