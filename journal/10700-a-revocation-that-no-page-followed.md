# A revocation that no page followed

**Found by** an independent test of the core.

**How it showed.** A phone was imaged, and then paid in a wake that lost coverage. The image was put back, and gave a plain `close` while its honest relay was down for 8 s.
It published, and the relay returned and took its whole balance. That was so for 9 of 12 cuts at a round trip of 1 s, and 4 of 12 at 0.1 s.

**The cause.** A payer revokes its old state a round trip before its page leaves, and on a slow link the page waits behind other payments. A close took "no later page" for proof that nothing was revoked.

**The rule.** Whoever has a phone's revocation sees to it that towers can show it. Usually the phone's own page does. If none has come within 2 s, the relay leaves a *bulletin*, and repeats it until two towers have it.

- The bulletin is the only page of a diary of its own, whose key comes from the phone's secret for state 0. So towers needed no change: they store, copy, repair and hand on a bulletin as any page, and each replaces the last.
- It has a hash of the secret, so neither a relay nor a tower can turn the latest file read-only.
- An image may have unstored pages, which a later copy sends again. Those prove nothing. So the phone names its next page ahead of each revocation, and only that page or a later one spares the bulletin. For an app of 0.9.0 any page does.

**Options that were not built.**

| Option | Why not |
| --- | --- |
| A page in the frame of a wake's first revocation | It adds two pages to a payment's four, and 0.6 s at 8 kbit/s. It misses an image that is taken in mid-wake, such as a till's |
| A bulletin at once for every revocation | It about doubles the pages that towers write |
| Comparing the towers' count of penalty records | A payer's record also follows its revocation by a round trip, and one tower could lie about a count |
| Never publishing, and always summoning the relay | A relay that is down for a day would forfeit every channel that closes |

**Tests.** `an_image_is_shown_up_wherever_a_later_wake_was_cut` cuts a payer's and a payee's wake after each frame, also with an image that has unstored pages.
`a_file_whose_own_wake_was_cut_still_closes` is its control.

**Cost.** About 6 bytes with each revocation. A cut or slow wake, or one whose last update needs no page, costs a group one page, which stays for good, one for each channel. A close asks up to four groups where it asked two, and asks each tower twice.

**What is left.** The relay keeps what it owes in memory. If the phone's wake is cut and the relay's leader fails within those 2 s, no tower knows of the revocation until the phone's next wake.
A busy relay waits 10 s, since its phones' pages are late then, and bulletins for all of them would add to the towers' load.
