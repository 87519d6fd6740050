# A late backup took an end back

**Found by** an independent test of restores. A restored payer took the exit, and its payment ended as *elsewhere*. When the relay returned, the line said *saved* again, and `closed` came a second time.

**The cause.** A backup reopens such a payment, so that its relay's outcome can still make it *delivered*, and has the close read again. The wallet told its user of both steps.

**The rule.** What is opened again only to learn more is shown only if more is learnt. Such a payment stays *elsewhere* until it has a proved end. A close that finishes again with the same report gives no event.

Leaving the payment closed was not chosen, as its payer would never hear that it was delivered.

**Test.** `a_relay_that_is_back_after_the_exit_reopens_no_line_and_repeats_no_close`.

## The rest of that family

No one rule covers it. These were read again, and none was changed.

| Known issue | Why it stays |
| --- | --- |
| A restored payer's refund comes after the expiry | The hold comes back only with the split. A restored wallet cannot know that the published state is the last, so an early split would end the towers' chance to punish |
| After an exit the wallet doubts every id | Only the silent relay knows the payments that no page reached |
| A refund shows as *elsewhere* once the payer's relay is gone | Only the payee's relay could say so, and a phone has no message to ask it with |
| A small refund waits for the whole close | It needs a fate for a hold that is written off, as [9610](9610-checking-the-release.md) says |
