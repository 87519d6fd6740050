# A notice says what has passed

**Found by** an independent check of clients' records under faults, and by reading.

**How it showed.** A wallet was suspended, and its relay went down. Others paid it 450,000, with a balance limit of 300,000. It closed, opened elsewhere, and received all of that.

**The cause.** A payee's relay took every notice that came with a key for one that had passed at her earlier relay, and checked none of those. A key says only that the notice was sealed to another relay.
A modified payer could bring that about with no outage.

**The fix.** The payer's relay knows whether any relay has taken a notice of the payment, and says so in `Marks`. Only such a notice is exempt, so a ticket's payment still follows a suspended payee.
`Marks` also says when a note was first backed ([10501](10501-no-limit-takes-an-accepted-sale.md)).

**The upgrade.** Three ways were weighed.

| Way | Verdict |
| --- | --- |
| A new version of the protocol | Every phone of 0.9.0 would be locked out, for a message that no phone sees |
| A feature that the operator turns on | The bug would stay by default, and both notices would need code for good |
| A new, wrapped message, and no answer to the old one | Chosen |

A relay of 0.9.0 skips the new notice. An unanswered notice keeps its payment held, and is sent again on each new link. So during a rolling upgrade new payments between an old and a new relay wait, and claims, verdicts and witnesses go on.
Taking the old notice as unmarked would have refunded ticketed payments that follow their payees.

**The test.** `what_was_paid_after_a_suspension_is_refunded_though_it_follows_its_payee`.
