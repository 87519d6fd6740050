# Sooner saves and top-ups, and a claim that was never shown

## Pay to saved

The headline's p99 was 1,248 ms. Two kinds of payment set it.

- **Three were queued, and letters waited.** They did not fit the hello, so they rode on the claim's draft, and took four round trips. Three fit if the hello leaves its guess out, and then take three.
- **One followed its payer's own.** The phone could not guess the second update, as the relay's next revocation hash came only with its revocation. It now comes with the proposal, for 34 bytes.

With both, `scenario headline --scale 0.03 --seconds 60 --tower-history 0 --no-kill --seed 31` gave a p99 of 974 ms and a p99.9 of 1,302, in one run. That run has no failed machine,
and the old code did not play it. An outbox of four or more beside letters still takes four round trips. Saving it ahead of the claim would cost the claim one, as a phone signs no state until the last is complete.

## Slow seeds

In 16 of 400 slow seeds, a held payment missed its 30 s. All were read, and 14 more after the first two changes. Nearly all have a round trip of 3 s and a top-up, which takes 24 s by itself.

| what else came first | now |
| --- | --- |
| The payments that fit, in any top-up but a session's first | Each top-up goes first, unless they have just waited for one |
| Urgent payments that fit | They still go first. The invitation travels with the relay's last signature, which saves 3 s |
| The relay hung up, as it saw a splice's lost attempt before the one that had won | Fixed |
| A new channel with too little room for its mailbox, as in seed 1000000000008 | Not built. Room for made-up letters would have to be taken back, as a top-up's is |
| A wake in mid-splice, which is shown no letter until the switch | Not built. It would save a round trip |
| A second splice, for letters that came during the first | It does not fit |
| The channel's page went to the towers directly, and the funding waited 7 s for it | Not built |

**The aim of none is missed: 18 of the same 400 numbers now have such a miss.** Random runs have gained new kinds of payment meanwhile, so they are not the same worlds,
and the count shows no gain. Scripted tests cover the first and third rows. In seed 1000000000019 only the end-to-end check fails, and it was not traced.

No more room is lent ahead of need than before. Most of these worlds give a phone no room or 20,000, and a single payment can be ten times that.

## A claim that was never shown

Seed 261000392. A restored payee took a claim on chain, and its diary had the payment as settled. After another restore the wallet looked for the money in the published state's
balance, found no proof, and ended the payment as *elsewhere*. The checker named the lost copy's *pending*. The lock's own final spend now proves a settled claim too,
unless the commitment is the phone's revoked one. The test is `a_claim_that_a_restored_payee_took_on_chain_is_received_after_its_next_restore`.
