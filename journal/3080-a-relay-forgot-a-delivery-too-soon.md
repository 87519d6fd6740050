# A relay forgot a delivery too soon

About one seed in 500 failed promise 1. In 77336, 500000000128 and 500000000743 (on 7c9828e0), the payer heard of a delivery, signed
the hold away, and was lost before any tower had a page with the delivery. The restored wallet asked its relay, heard `Forgotten`, and showed *elsewhere*.

The relay took that signature as the phone's word that it had shown the delivery. That was true until the diary came: a phone now shows
a delivery only once towers have its page or the update is complete. So neither the lost phone nor the restored one had shown it.

| option | verdict |
| --- | --- |
| The page travels with the signature | Not built. Pages already follow it where they can, but they wait behind payments on a slow link, and towers can be out of reach. |
| The phone shows the delivery as it signs | Not built. The check would pass, and the restored wallet would still say *elsewhere*. |
| The restored wallet reads `Forgotten` as *delivered* | Not built. A relay also forgets refunds, so that can be a wrong answer. |
| A delivery waits for `OutcomeStored`, as every other outcome does | Chosen. It deletes a special case, and changes no format. |

A payment costs 33 more bytes on its payer's link: 8,957 in place of 8,924 alone, and 1,239 in place of 1,206 among a hundred. The relay writes
the record once more before it deletes it, which was not timed. If the payer sleeps before it acknowledges, its next greeting repeats the outcome.

A phone still acknowledges before its page is stored if its link is slow and busy, or no tower answers. It has then shown the delivery itself.

## Other seeds

| seed | finding | cause |
| --- | --- | --- |
| 330000912, and 253000950 with a cheating peer | R15 | The tower had been made to plant junk, which deleted the record that its honest logic was calling taken. The simulator allowed for that only if the phone sent the record directly. It now does if the relay carries it too. Honest towers are checked as before. |
| 500000000871 | R29 | A ticket of 200,000 within one relay, whose trader moved, where a trunk carries at most 100,000. That known issue now has a test. To keep the hold until the cutoff would pass the check and pay nobody. A fix must refuse such tickets, or carry them. |
| 500000000343, after this change | R29 | The trader's phone crashed as it stored that a ticket was missed. Only an event tells of that, so she never heard. Left, with a test. |
| 500000000302, after this change | R30 | The trader left with accepted notes that she had not collected, which looks like the known issue of a `leave`. Left. |
