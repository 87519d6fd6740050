# Showing only what is proved

## The problem

Two scripted tests had a wallet say something false. A payee whose relay got away with an earlier state showed *received*, because
"nothing more to follow" was taken for "paid". A restored payee showed *lapsed* for a made-up token, because it had dropped the token's
hash. Reading that code found a third: a restored wallet took a preimage as proof of a claim, and any payer knows the preimage. A
relay that paid the phone itself could have any amount shown as received.

## Options for a payment that was settled, and whose verdict the lost phone never showed

| option | cost | result |
| --- | --- | --- |
| Show *elsewhere* | None | The payer shows *delivered* and no payee ever shows *received*. The simulator, the audit and the checker would each need an excuse. |
| A receipt when the phone signs the settlement, if it is still pending | Nearly as much as the next, since the settlement outruns the verdict by about 20 ms | Misses a phone that closes in a state that its relay never heard it sign. |
| A receipt with each reveal | 8 bytes a payment, 3 a batch, and one small record at the relay until the verdict is shown | Chosen. A relay that has a preimage from the phone has its receipt, and no check needs an excuse. |

The receipt needs no word about the settlement. After a reveal the next state can only settle (R4), so any later commitment has the money.

## What is left unproved

When a relay is punished in mid-claim, the payee has the whole channel, and only that relay can say whether the payer was refunded.
0.2.0 showed *lapsed* on its word, which could make a trader ask to be paid twice. It is now *elsewhere*. The simulator's check allowed
that stage nowhere; it now allows it for a payee that was robbed or restored, and still demands one *received* for each *delivered*.

A phone that publishes a revoked state is still taken to have been paid what it forfeits. The first version left that out for a restored
wallet, and four seeds in 2,000 ended with payments that no copy had shown.

## What failed

The relay first listed a pending letter only with the phone's latest channel. After two restores in a row that is the wrong one, and
the receipt does not fit. It now lists it with each, and keeps an ended channel while any is pending.
