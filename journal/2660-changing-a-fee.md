# Changing a fee

The fee was a constant of `deploy`, and a relay took only exactly its listed fee. So any change would have rejected every queued
payment, and the first payment of every sleeping phone.

A wallet already fixes the fee when it queues a payment, and signs only that. So the wallet needed no change. The relay now takes any
fee that is at least the lowest of its listed rate and the rates that the directory still honours.

| option | why not |
| --- | --- |
| A height from which the new rate holds | An offline phone only guesses the height, so its quote would depend on its clock |
| The wallet prices a queued payment again | It could charge more than was shown. A lower price would need care too, as the first offer may have been taken unseen |
| One directory for a cut | Towers restart first and hand the directory out, so a phone could offer the low fee to a replica that lacks it |

So a cut takes two directories: one that honours the new rate, and one that lists it. A rise takes one. The price is that a payment
queued before a cut pays its old quote.
