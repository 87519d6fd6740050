# A daemon never heard of a new policy

**Found by** a test of cases from other products' public reports.

**How it showed.** The registrar's key was replaced while `wallet serve` ran. The daemon went on believing the revoked key, and then could pay no number until somebody ran `wallet sync`.

**The cause.** Phones get a directory as they dial, and a relay took a change of policy in place, with no redial.

**The fix.** A relay loads its logic again for new limits or a new registrar, as it does for a new fee of its own. No session then outlives the limits that it was told of, which [10501](10501-no-limit-takes-an-accepted-sale.md) relies on.
Telling each session `LaterDirectory` would cost no redial, but an app of 0.9.0 hangs up if that comes while it awaits the last one's difference.

**The test.** `only_what_the_logic_was_not_made_from_is_taken_in_place`.
