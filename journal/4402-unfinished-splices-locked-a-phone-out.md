# Unfinished splices locked a phone out

**Found** by a study of failing seeds, and then on real processes (S2). After 32 short wakes in tower outages, a wallet could never again pay, collect or withdraw.

**Cause.** A relay keeps each splice that it has signed, and refuses a 33rd. Only another splice could end them. The wallet's guard counted unstored pages, and so began again whenever the towers were back for a moment.

**Fix.** The wallet counts its attempts since its last channel, by the indexes that they have used up. From the ninth on, a `Commit` waits for its page, so no tower outage adds more.
If 32 come about all the same, the relay closes the channel, which ends them all. It cannot forget one, as the phone may still complete it.

**Tests.** `short_wakes_while_towers_come_and_go`, `a_phone_that_has_used_up_its_attempts_to_splice`.

**Cost.** A new cause of a close: 32 wakes in a row that each end in the same round trip. That close cancels a withdrawal, as any does.
