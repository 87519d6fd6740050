# All entries of the journal

`tools/journal/index.py > journal/index.md` writes this page. It sorts the entries
by their words, so one that has several subjects stands under only one of them.

## Paying and collecting

- [001](001-host-led-updates.md) Only the host proposes, and a proposal is binding (**partly overturned** by [300](300-three-exchanges.md))
- [002](002-five-round-trips.md) Five round trips, by letting towers open the reveal
- [030](030-unknown-keys-in-scripts.md) Unknown keys in scripts
- [038](038-ports-and-orphans.md) Ports that stay free, and nodes that never outlive a run
- [040](040-mining-ahead-in-the-drain.md) Mining ahead without breaking the chain assumption
- [043](043-up-and-demo.md) `up`, `demo` and their tests
- [046](046-rules-taken-out.md) Taking each rule out
- [082](082-busy-payees.md) A merchant's backlog
- [100](100-outcomes-until-shown.md) Keeping an outcome until it is shown
- [110](110-payments-that-follow-their-payee.md) Payments that follow their payee
- [142](142-fast-open.md) TCP Fast Open, measured against the gated reveal
- [143](143-fewer-steps.md) Fewer steps: guessing every update, and holds that ride
- [152](152-specifying-the-wire.md) Specifying the wire
- [191](191-old-states-of-ended-channels.md) Old states of ended channels
- [201](201-showing-what-is-proved.md) Showing only what is proved
- [215](215-what-a-relay-could-switch-off.md) What a relay could switch off
- [220](220-asking-the-chain-near-the-cutoff.md) Asking the chain near the cutoff
- [222](222-unopened-claims.md) Unopened claims
- [240](240-a-sync-that-tells-the-truth.md) A sync that tells the truth
- [251](251-waits-for-nothing.md) Waiting for what cannot come
- [261](261-a-release-that-nobody-answered.md) A release that nobody answered
- [264](264-a-lost-revocation-and-a-rewound-height.md) A lost revocation, and a rewound height
- [268](268-claim-of-a-held-payment.md) A claim that reaches a held payment delivers it
- [285](285-replays-are-looked-up.md) A replayed letter is looked up in the history
- [286](286-a-claim-waits-for-the-tip.md) A claim on a held payment waits for the tip
- [290](290-a-call-is-any-word.md) What counts as a payee's call
- [291](291-tests-on-the-flights-with-drafts.md) Tests that the new flights passed by
- [295](295-review-of-drafts.md) A review of drafts, locks in advance and offers in the hello
- [300](300-three-exchanges.md) Paid in three exchanges: locks in advance, and drafts that nobody has signed (**partly overturned** by [440](440-no-locks-in-advance.md))
- [302](302-offers-in-the-hello.md) Offers in the hello
- [303](303-measuring-the-new-flights.md) What the new flights gained, and what decides the tail now
- [326](326-a-top-up-in-eight-round-trips.md) A top-up in eight round trips
- [327](327-letters-for-a-narrow-link.md) Letters for a narrow link
- [331](331-what-slow-seeds-found.md) What the slow seeds found
- [355](355-types-for-paying-receiving-and-closing.md) Types for paying, receiving and closing
- [356](356-a-fee-rate-that-stuck.md) A fee rate that stuck
- [404](404-a-claim-that-cannot-win.md) A preimage in a claim that could not win
- [410](410-a-lock-that-never-times-out.md) A lock that never times out kept a close open
- [412](412-a-retired-relay-that-is-gone.md) A refund that stayed `sending` once its retired relay was gone
- [414](414-an-earlier-relay-told-a-secret.md) An earlier relay was told a secret of the current channel
- [416](416-a-letter-that-never-expires.md) A payment of 1 that stopped every sync
- [423](423-a-larger-letter-with-the-same-hash.md) A larger letter with the same hash
- [426](426-received-on-a-timer.md) Received on a timer
- [428](428-expiries-in-a-stall.md) Expiries in a stall
- [440](440-no-locks-in-advance.md) No locks in advance
- [441](441-a-sentry-and-a-draft.md) A sentry voids no draft
- [442](442-letters-that-cannot-be-paid.md) Letters that cannot be paid give up their place
- [443](443-a-payment-that-can-never-fit.md) A payment that can never fit
- [444](444-stale-offers-and-buckets.md) Stale offers and whole buckets
- [457](457-a-preimage-beside-a-gift.md) A preimage beside a gift
- [460](460-a-split-of-tiny-holds.md) A split of tiny holds
- [470](470-waiver-pays-the-offerer.md) A waiver pays only the offerer
- [473](473-a-payee-that-moves-back.md) A payee that moves away and back gets its second notice
- [474](474-reports-to-an-abandoned-relay.md) Only the payee's relay can have an abandoned relay's payment refunded
- [475](475-lost-locks-are-refunded-in-doubt.md) A payment whose lock went with an ended trunk is refunded only in doubt
- [476](476-no-service-without-a-witness.md) A relay that starts afresh serves nobody without a witness
- [522](522-closed-pipes.md) Pipes that were hung up on froze a relay
- [525](525-moved-phone.md) A phone that moved after it had a pipe heard nothing more
- [532](532-words-as-kept.md) The words, as people keep them
- [550](550-promise-check.md) The check of the promises joins the project
- [551](551-promise-check-runs.md) Runs of the promise check before 0.5.0
- [552](552-review-of-the-promise-check.md) A review of the promise check
- [553](553-the-promise-check-on-0.5.0.md) The promise check on 0.5.0
- [566](566-received-before-it-was-buried.md) Received before it was buried
- [584](584-made-up-letters-and-top-ups.md) Made-up letters and top-ups
- [590](590-padded-twins.md) A padded twin took an honest child's place
- [592](592-a-pin-that-is-never-paid-for.md) A pin that is never paid for
- [600](600-backlogs-on-slow-links.md) Backlogs on slow links, at their old sizes
- [601](601-a-restored-payee-past-the-cutoff.md) A restored payee past the cutoff
- [602](602-review-of-releases-and-letters.md) An independent review of 440 to 444
- [610](610-token-for-a-retired-relay.md) A retired relay gets the token for a lock that it lost
- [613](613-reports-for-a-payee-that-had-moved.md) A payer believes the relay that its offer named
- [620](620-margins-asked-for-twice.md) A payee that revealed, and then declined to claim
- [621](621-a-fade-at-the-shortest-window.md) A fade at the shortest window
- [625](625-a-claimed-letter-that-never-expires.md) A claimed letter that never expires
- [640](640-refused-offers-compete.md) Refused offers compete for the next block
- [641](641-closed-pipes-test.md) The test of closed pipes missed its fault
- [642](642-feigned-flood.md) A flood that is not paid for raises the fee quote
- [643](643-review-of-refused-offers.md) An independent review of refused offers and shared pins
- [647](647-the-bound-on-top-ups-is-undone.md) The bound on top-ups is undone
- [661](661-a-buried-claim-and-a-long-sleep.md) A buried claim ended as elsewhere after a long sleep
- [680](680-a-backlog-that-stalled.md) A backlog that stalled on a narrow link
- [702](702-a-child-for-a-claim-that-may-be-out.md) A claim whose answer was lost, however late
- [704](704-a-false-rest-of-a-budget.md) A false rest of a budget stopped the relay
- [715](715-a-mass-stall-that-closed-twice.md) The largest mass stall closed channels that had ended
- [729](729-what-the-quote-and-packages-missed.md) What the quote and the packages missed
- [740](740-a-new-kind-of-trunk.md) A lock's offerer pays for it, and a waiver signs one branch
- [742](742-letters-with-one-hash.md) Letters and receipts with one hash
- [745](745-three-suspicions-of-the-relay.md) Three suspicions of relay-1, all true
- [762](762-what-the-lost-phone-had-shown.md) What the lost phone had shown
- [764](764-a-refund-listed-with-another-channel.md) A refund that a backup listed with another channel
- [765](765-letters-that-swap-their-amounts.md) Letters that swap their amounts
- [766](766-a-letter-that-waited-for-another.md) A letter that waited for another
- [801](801-a-wait-that-began-late.md) The wait over a stall began late
- [802](802-time-to-spare-counted-twice.md) Time to spare, counted twice
- [803](803-a-slow-payee-cannot-claim-alone.md) A slow payee cannot always claim alone
- [804](804-cancelling-on-a-slow-link.md) Cancelling a claim on a slow link
- [805](805-a-batch-that-left-too-soon.md) A batch that left too soon
- [806](806-short-wakes-on-the-narrowest-link.md) Short wakes on the narrowest link
- [807](807-a-turn-for-each-relay.md) A turn for each relay's letters
- [816](816-unused-top-ups-are-taken-back.md) Unused top-ups are taken back
- [818](818-full-buckets-and-stale-offers.md) Full buckets and stale offers
- [819](819-room-that-a-relay-cannot-make.md) Room that a relay cannot make
- [845](845-syncs-that-waited-for-a-relay.md) Syncs that waited for a relay's word
- [905](905-promise-check-runs.md) Runs of the promise check before 0.6.0
- [921](921-a-phone-reads-no-padding.md) A phone read all of a spend's padding
- [940](940-a-reveal-counts-the-link.md) A reveal counts the link
- [941](941-a-test-that-always-declined.md) A test that always declined
- [950](950-a-part-hid-the-whole.md) A part that hid the whole
- [983](983-a-reveal-whose-event-was-lost.md) A reveal whose event was lost
- [993](993-a-denied-claim-that-lapsed.md) A denied claim that lapsed
- [1002](1002-a-denied-claim-is-not-made-again.md) A denied claim is not made again
- [1004](1004-what-refusing-earlier-does-not-close.md) What refusing earlier does not close
- [1020](1020-a-report-in-two-writes.md) A report that counted one write early
- [1023](1023-queued-past-its-expiry.md) Queued past its expiry
- [1024](1024-receipts-on-a-slow-link.md) A few receipts on a slow link
- [1026](1026-what-a-close-still-owes.md) What a close still owes
- [1044](1044-three-limits-of-the-chain.md) Three known bugs of the chain that stay
- [1080](1080-pieces-that-a-flood-outgrew.md) Pieces that a flood outgrew
- [1081](1081-a-joint-timeout-and-a-new-leader.md) A joint timeout and a new leader
- [1102](1102-a-deposit-after-a-cut-leave.md) A deposit left with a `leave` that was cut short
- [1103](1103-a-leave-that-never-read-its-close.md) A repeated `leave` never read its close
- [1112](1112-a-test-that-counted-others-panics.md) A test that counted other tests' panics
- [1142](1142-a-lost-word-of-a-saved-payment.md) A lost word of a saved payment
- [1181](1181-a-letter-before-its-denial.md) A letter that came before its denial
- [1201](1201-a-cancellation-that-was-not-guessed.md) A cancellation that was not guessed
- [1203](1203-two-faults-of-top-ups.md) Two faults of top-ups
- [1204](1204-slow-seeds-by-cause.md) Slow seeds by cause
- [1221](1221-promise-check-runs.md) Runs of the promise check before 0.6.1
- [1230](1230-a-key-that-passed-for-a-receipt.md) A stranger's key passed for a receipt
- [1335](1335-an-old-wallets-cancellation.md) An old wallet's cancellation at a new relay
- [1420](1420-a-reveal-judged-by-a-later-state.md) A reveal that was judged by a later state
- [1421](1421-a-backlog-that-ends-with-a-block.md) A backlog that ends with a block
- [1543](1543-an-abandoned-relay-is-removed-too-soon.md) An abandoned relay can be removed before its payers hear their refunds
- [1571](1571-a-log-that-a-child-kept.md) Four tests of old releases failed together on a busy machine
- [1580](1580-a-letter-that-outlived-its-payment.md) A letter outlived its refunded payment
- [1582](1582-a-refund-that-waits-for-its-hold.md) An early refund waits for its hold
- [1690](1690-a-withdrawn-letter-and-old-disks.md) A withdrawn letter was the only proof of a refund
- [2000](2000-one-long-claim-window.md) One long claim window
- [2042](2042-outcomes-when-a-relay-ends.md) Outcomes when a relay ends
- [2045](2045-padding-and-a-second-lock.md) Padding, and the price of a second lock
- [2047](2047-deliveries-in-brief.md) Deliveries in brief
- [2091](2091-refunds-after-a-close.md) Refunds after a close
- [2220](2220-reveals-and-causes-in-the-record.md) Reveals and causes in the record
- [2221](2221-promise-check-runs-before-0.7.0.md) The promise check before 0.7.0
- [2444](2444-a-lapsed-neighbour.md) A payment that waits for a lapsed neighbour
- [2542](2542-waking-phones.md) Waking phones
- [2661](2661-books-that-reconcile.md) Books that reconcile
- [2801](2801-cancelling.md) Cancelling, and an outbox that expires
- [2822](2822-refunds.md) Refunds
- [2870](2870-flights-of-letters.md) Flights of letters
- [2871](2871-sooner-saves-and-top-ups.md) Sooner saves and top-ups, and a claim that was never shown
- [3021](3021-large-buckets.md) A large bucket is searched at the relay
- [4010](4010-a-repeated-leave-sent-a-held-back-deposit.md) A repeated leave sent a deposit that was to stay
- [4012](4012-one-top-up-for-each-letter.md) One top-up for each letter
- [4406](4406-a-debt-follows-the-wallet.md) A debt follows the wallet into its next channel
- [4407](4407-a-returning-relay-paid-and-refunded.md) A returning relay paid and refunded
- [4415](4415-a-sleeper-never-heard-its-refund.md) A sleeper never heard its refund
- [4451](4451-a-wallet-that-had-left-was-never-settled.md) A wallet that had left was never settled
- [4501](4501-one-typo-divided-all-wages.md) One mistyped cell divided the other wages by 1,000
- [4515](4515-a-removed-token-still-paid.md) A removed token still paid
- [4519](4519-idle-connections-ended-the-daemon.md) Idle connections ended the daemon
- [4544](4544-a-refund-of-the-rest-paid-nothing.md) A refund of all that was left paid nothing under a used number
- [4601](4601-delivered-for-a-hash-with-no-record.md) "Delivered" for a hash with no record
- [4806](4806-a-withdrawal-left-too-little.md) A withdrawal left too little for saved payments
- [4821](4821-room-for-one-payee-stranded-another.md) Room for one payee stranded another
- [4822](4822-a-held-payment-with-room-counted-twice.md) A held payment with room counted twice
- [5005](5005-a-far-chain-stopped-a-relay.md) A far chain stopped a relay
- [5009](5009-a-leave-dropped-a-debt-that-lay-in-coins.md) A leave dropped a debt that lay in coins
- [5104](5104-a-failed-row-kept-its-id.md) A failed row kept an id that another phone had paid
- [5307](5307-slow-commits-refunded-a-payee-in-time.md) Slow commits refunded a payee that was in time
- [5311](5311-a-full-relay-topped-up-once-for-each-letter.md) A full relay topped up once for each letter
- [5401](5401-resend-paid-cancelled-rows.md) `--resend` paid cancelled rows
- [5406](5406-a-fast-clock-used-up-a-tokens-limit.md) A fast clock used up a token's limit until that date
- [5413](5413-two-idle-calls-held-up-all-batches.md) Two idle calls held up all batches
- [5414](5414-a-hung-webhook-was-tried-every-75-seconds.md) A hung webhook was tried every 75 seconds
- [5417](5417-a-payment-to-a-moving-payee-was-rejected.md) A payment to a payee in mid-move was rejected
- [5419](5419-overlapping-syncs-stopped-a-daemon.md) Overlapping syncs stopped a daemon from collecting
- [5420](5420-a-split-wage-with-a-tail-was-paid-as-one.md) `1,333.333` was paid as 1.00
- [5422](5422-a-payers-events-did-not-link-its-notes.md) A payer's events did not link its notes
- [5423](5423-a-refund-of-all-gave-back-a-part.md) A refund of all gave back a part
- [5425](5425-a-sync-gave-up-in-mid-collection.md) A sync gave up in mid-collection
- [5427](5427-the-balance-counted-notes-that-fees-had-eaten.md) The balance counted notes that fees had eaten
- [5500](5500-a-move-that-was-told-too-soon.md) A move that was told too soon
- [5502](5502-closes-that-waiting-would-have-avoided.md) Closes that waiting would have avoided
- [5506](5506-a-refund-in-doubt-kept-its-letter.md) A refund in doubt kept its letter
- [5507](5507-a-payee-waives-a-lock-that-it-may-not-open.md) A payee waives a lock that it may not open
- [5805](5805-pinned-seeds-that-asserted-no-case.md) Pinned seeds that asserted no case
- [5970](5970-a-waiver-was-forgotten-at-the-next-wake.md) A waiver was forgotten at the next wake
- [5971](5971-a-kept-draft-held-a-refund-up.md) A kept draft held a refund up
- [5972](5972-a-close-over-a-signature-that-waited.md) A close over a signature that waited
- [6002](6002-seeds-never-had-four-towers.md) Random seeds never had groups of four
- [6004](6004-a-loan-for-letters-stranded-a-payment.md) A loan for letters stranded a saved payment
- [6010](6010-a-relay-could-strip-the-trail.md) A relay could strip the trail
- [6012](6012-a-clock-set-back-too-far-moved-true-lines.md) A clock that was set back too far moved true lines
- [6017](6017-a-true-refund-was-put-off.md) A true refund was put off until the debt had lapsed
- [6107](6107-a-refund-of-the-rest-counted-as-a-repeat.md) A refund of the rest counted as a repeat
- [6400](6400-an-upgrade-moved-cutoffs.md) An upgrade moved the cutoffs of held payments
- [6501](6501-whoever-knew-a-hash-could-take-its-place.md) Whoever knew a hash could take its place
- [6503](6503-a-decimal-comma-in-a-full-row.md) A decimal comma in a row with all its cells
- [6701](6701-a-late-page-met-a-letter.md) A late page met a letter
- [6801](6801-a-young-pair-forgot-that-it-was-one.md) A young pair forgot that it was one
- [6804](6804-the-lead-moved-before-a-page-had-come.md) The lead moved before a page had come
- [6900](6900-a-review-of-what-was-called-impossible.md) A review of what was called impossible
- [7202](7202-a-payment-lapsed-with-a-nearer-one.md) A payment lapsed with a nearer one
- [8130](8130-an-interrupted-claim.md) An interrupted claim
- [9042](9042-three-words-ahead-of-their-commits.md) Three words ahead of their commits
- [9102](9102-signing-beside-the-logic.md) Signing beside the logic
- [9300](9300-blank-drafts.md) Blank drafts
- [9320](9320-trying-to-break-blank-drafts.md) Trying to break blank drafts
- [9340](9340-offers-are-risked-once.md) Offers are risked once
- [9342](9342-a-backlog-in-one-flight.md) A backlog in one flight
- [9344](9344-a-lowered-cap-cost-a-payee-two-blocks.md) A lowered cap cost a payee two blocks
- [9470](9470-a-payday-in-an-outage.md) A payday in an outage
- [9540](9540-a-merchant-kept-from-the-short-way.md) A merchant kept from the short way
- [9541](9541-why-saved-has-a-tail.md) Why *saved* has a tail
- [9610](9610-checking-the-release.md) Checking 0.9.0 before its release
- [10003](10003-a-repeated-key-in-a-bulk-call.md) A repeated key in a bulk call
- [10103](10103-a-busy-payees-old-verdicts.md) A busy payee's old verdicts
- [10202](10202-a-full-mailbox-refunded-saved-payments.md) A full mailbox refunded saved payments
- [10400](10400-a-preimage-waits-for-its-commit.md) A preimage waits for its commit
- [10406](10406-a-blank-lock-ended-before-its-payment.md) A blank lock ended before its payment
- [10407](10407-a-short-wake-ate-the-time-to-collect.md) A payer's short wake ate the payee's time to collect
- [10500](10500-a-notice-says-what-has-passed.md) A notice says what has passed
- [10505](10505-a-proposal-outlived-a-suspension.md) A proposal outlived its payer's suspension
- [11201](11201-offers-go-first.md) Offers go first
- [11203](11203-what-keeps-paid-over-its-target.md) What keeps *paid* over its target
- [11701](11701-room-in-place-of-coins.md) Room in place of coins
- [11702](11702-more-credit-unasked.md) More credit unasked
- [11800](11800-a-payee-was-paid-twice-after-abandon.md) A payee was paid twice after `abandon`
- [11801](11801-a-close-ended-over-a-lock-that-could-be-claimed.md) A close ended over a lock that could still be claimed
- [11950](11950-a-refused-draft-passed-for-a-claim.md) The simulator took a refused draft for a claim
- [12001](12001-sound-numbers-and-names-were-refused.md) Sound numbers and names were refused
- [12102](12102-a-payee-that-should-not-move.md) A payee that should not move
- [12104](12104-how-long-an-offer-waits-for-a-peer.md) How long an offer waits for a peer
- [12107](12107-room-near-the-cutoff.md) Room near the cutoff
- [12307](12307-four-finds-in-the-earlier-fixes.md) Four finds in the earlier fixes
- [12811](12811-two-tests-whose-set-up-was-wrong.md) Two tests whose set-up was wrong

## Closes and the chain

- [050](050-second-stages-in-the-claim-record.md) The claim record carries the phone's second stages
- [190](190-a-wrong-guess-was-not-free.md) A wrong guess was not free
- [225](225-reorgs.md) Reorgs of up to 100 blocks
- [260](260-a-deposit-that-went-and-came-back.md) A deposit that went and came back
- [271](271-large-sweeps.md) Sweeping until 100,000 fresh seeds are clean, which they are not yet
- [277](277-five-seeds-with-deep-reorgs.md) Five seeds with deep reorgs
- [278](278-a-claim-that-its-relay-never-saw.md) A claim that its relay never saw
- [284](284-three-checks-that-misjudged.md) Three checks that misjudged
- [403](403-holds-that-cannot-pay-their-split.md) Holds that cannot pay for their split
- [406](406-a-payees-first-bid.md) A payee's claim below the going rate
- [407](407-three-blocks-that-were-two.md) Three blocks to spare were two
- [421](421-a-commitment-that-looks-revoked.md) A backup made the phone's own commitment look revoked
- [427](427-a-hold-that-a-close-saves.md) A hold that a close saves
- [456](456-a-claims-deadline-after-a-reorg.md) A claim's deadline after a reorg
- [462](462-buying-out-a-pin.md) Buying out a pin
- [499](499-low-tags-hid-the-others.md) Growing shelves with low tags hid the others from mates
- [515](515-replacement-cycling.md) Replacement cycling
- [518](518-misfits.md) Transactions that fit no block kept blocks empty
- [565](565-cancelled-and-then-paid.md) Cancelled, and then paid
- [580](580-a-pin-beside-other-locks.md) A pin beside other locks
- [583](583-holds-whose-split-cannot-pay.md) Holds whose split cannot pay
- [591](591-rivals-that-no-block-takes.md) A rival that no block takes pinned a spend with no flood
- [624](624-a-claim-whose-answer-was-lost.md) A claim whose answer was lost
- [631](631-a-first-opening-on-a-coin-that-is-gone.md) A first opening on a coin that is gone
- [632](632-a-withdrawal-over-a-reorg-of-one-block.md) A withdrawal over a reorg of one block
- [634](634-sweeps-after-the-fixes.md) Sweeps after the fixes
- [644](644-a-flood-that-no-quote-counts.md) A flood that no quote counts
- [645](645-a-shared-pin.md) A pin that several locks share
- [650](650-tests-for-the-open-bugs.md) Tests for the bugs that stay open
- [700](700-claims-signed-whole.md) Claims that could be cycled, and budgets that could be kept
- [701](701-a-dear-second-stage.md) A second stage that can be raised
- [710](710-places-for-children.md) Places counted two slots where a child takes a third
- [712](712-a-take-back-renewed-a-stranger.md) A take-back let a stranger past the loss bound
- [720](720-a-missed-block-raises-the-bid.md) Towers never raised a bid that missed its blocks
- [741](741-a-success-in-the-mempool.md) A success that was in the mempool delivers its payment
- [746](746-timeouts-behind-their-neighbours.md) Two ways past the watch on trunk successes
- [761](761-received-twice-after-a-short-reorg.md) Received twice after a reorg of one block
- [763](763-a-child-that-a-miner-kept.md) A child that a miner kept
- [838](838-a-close-listed-as-a-gain.md) A close that was listed as a gain
- [847](847-a-withdrawal-in-doubt.md) A withdrawal in doubt
- [850](850-a-quote-that-sees-the-last-block.md) A quote that sees the last block
- [851](851-a-stranger-paid-for-a-replacement.md) An unrelated transaction paid for a replacement
- [857](857-sweeps-before-the-release.md) Sweeps before 0.6.0
- [860](860-phones-and-peers-that-sign.md) Phones and peers that sign whatever they like
- [898](898-a-withdrawal-paid-twice.md) A withdrawal that was paid twice
- [907](907-a-leave-listed-thrice.md) A leave that was listed at three times its amount
- [951](951-a-part-was-kept-with-its-padding.md) A part that was kept with its padding
- [984](984-tests-for-eight-open-bugs.md) Tests for eight open bugs
- [992](992-an-older-channel-in-a-later-flood.md) An older channel in a later flood
- [1003](1003-a-child-only-for-a-claim-that-is-out.md) A child only for a claim that is out
- [1021](1021-a-close-counted-beside-its-next-channel.md) A close that was counted beside its next channel
- [1027](1027-a-scan-ahead-of-a-close.md) A scan ahead of a close, and holds taken for a fee
- [1083](1083-the-seeds-that-fail-where-the-ledger-forgets.md) The seeds that fail where the ledger forgets
- [1113](1113-sweeps-before-0.6.1.md) Sweeps before 0.6.1
- [1182](1182-a-payee-pays-for-padding.md) A payee pays for its relay's padding
- [1280](1280-tests-for-rows-that-had-none.md) Tests for the known issues that had none
- [1320](1320-a-bid-that-outlived-its-flood.md) A bid that outlived its flood
- [1422](1422-sweeps-of-0.6.1.md) Sweeps of 0.6.1
- [1461](1461-more-tests-for-rows-that-had-none.md) More tests for the known issues that had none
- [1701](1701-a-handover-forgets-a-visit.md) A handover forgets a visit
- [2044](2044-withdrawals-and-reorgs.md) Withdrawals and reorgs
- [2461](2461-a-middle-rung-for-revoked-locks.md) A middle rung for revoked claim locks
- [2462](2462-ten-seeds-that-cycle-a-commitment.md) Ten seeds that cycle a commitment
- [5310](5310-a-guest-of-0-7-0-bid-without-end.md) A guest of 0.7.0 bid without end
- [5504](5504-a-busy-payer-never-left-a-draining-relay.md) A busy payer never leaves a draining relay (**partly overturned** by [9421](9421-where-new-phones-go.md))
- [5608](5608-an-undone-withdrawal-stayed-withdrawn.md) An undone withdrawal stayed withdrawn
- [6702](6702-a-relay-burnt-holds-whose-preimages-came-late.md) A relay burnt holds whose preimages came late
- [7101](7101-a-late-claim-put-a-refund-off.md) A late claim in a timely commitment put a refund off
- [7303](7303-a-bid-that-could-not-win.md) A bid that could not win
- [8040](8040-bids-follow-the-paid-price.md) Bids follow the price that was paid
- [9010](9010-twelve-seeds-traced.md) Twelve seeds, traced
- [9100](9100-three-seeds-of-a-sweep.md) Three seeds of a sweep
- [10401](10401-a-close-starts-no-payment.md) A close starts no payment
- [12501](12501-two-faults-of-the-chains-pair.md) Two faults of the chain's pair
- [12704](12704-a-balance-at-a-relay-that-is-down.md) A balance at a relay that is down

## Towers

- [021](021-chain-under-a-mass-breach.md) The chain under a mass breach
- [027](027-penalties-without-old-states.md) Penalties without old states
- [028](028-bidding.md) Penalties ignore the going rate at first
- [033](033-tower-storage.md) A tower's records: short keys, no filters, no read before a write
- [035](035-copying-by-summaries.md) Towers copy by comparing shelf summaries
- [036](036-penalties-that-outbid-each-other.md) Following the fee rate only when stuck
- [051](051-defences-that-the-relay-could-switch-off.md) No defence may hang on the relay's word
- [052](052-pinning-stays-a-limit.md) Pinning is bounded, not removed
- [053](053-taking-each-rule-out.md) Each cheating test fails without its rule
- [056](056-fleet-processes.md) Phones in processes of their own
- [059](059-scenarios.md) Scenarios, and their first results
- [060](060-batches-in-parts.md) A batch may take several log entries
- [072](072-checked-runs.md) Checked runs
- [210](210-stamped-records.md) Stamped records
- [211](211-unstamped-records.md) Records from before stamps
- [216](216-places-for-short-claims.md) Places for short claims (**overturned** by [2000](2000-one-long-claim-window.md))
- [266](266-a-claim-that-a-penalty-paid.md) A claim that a penalty has paid is not made again
- [329](329-the-stall-rule-comes-back.md) The close over a stalled claim does not wait for a slow link
- [333](333-dead-groups.md) A dead group of towers costs no round trip
- [334](334-adding-and-retiring-groups.md) Adding and retiring groups of towers
- [335](335-writes-during-a-rewrite.md) Writes go on while a tower rewrites its tables
- [360](360-an-independent-check-of-the-new-flights.md) An independent check of the new flights
- [408](408-a-padded-claim-record.md) A padded batch kept its record from the towers
- [485](485-a-frame-that-stopped-a-tower.md) One frame stopped a tower for a whole window
- [486](486-junk-ahead-of-breaches.md) Junk for closed channels kept breaches from being looked up
- [488](488-small-pins.md) A small pin was never bought out, and towers pinned themselves
- [489](489-shams-kept-the-coins.md) Claims that could never confirm kept a tower's coins
- [490](490-four-pinned-locks.md) Of four pinned claim locks, two were lost
- [491](491-strangers-shut-the-direct-path.md) 79 strangers' links shut the direct path
- [492](492-one-ticket-many-shelves.md) One ticket filled a relay's quota
- [494](494-a-refill-from-full-mates.md) A refilling tower skipped the records of full mates
- [496](496-a-lack-of-room-was-never-forgotten.md) A tower that had once lacked room never said that it had refilled
- [498](498-flaky-disk-tests.md) Three tests of a tower's disk were flaky
- [507](507-damaged-table-ends.md) A table that stopped every start
- [516](516-slow-request.md) A slow request held up the transactions that it named
- [517](517-dust.md) Dust hid a key's coins
- [519](519-faucet-overflow.md) The faucet put a relay into a crash loop
- [521](521-waiting-pipes.md) Waiting pipes took a server's file descriptors
- [523](523-unfinished-records.md) Unfinished records in pipes escaped the budget
- [528](528-padded-spend-of-many-outputs.md) One padded transaction took a tower's memory
- [562](562-a-forfeit-proves-no-payment.md) A forfeit proved any payment
- [573](573-a-pinned-sham.md) A pinned sham kept a tower's coin
- [574](574-review-of-towers-and-storage.md) An independent review of the fixes to towers and storage
- [626](626-a-flood-after-a-second-stage.md) A flood that begins once a second stage is shown
- [635](635-a-visit-in-mid-claim.md) A visit in mid-claim
- [705](705-an-older-tower-vouched.md) An older tower vouched for records that it could not read
- [706](706-a-level-claim-was-raised-late.md) A claim that was level with the quote was raised too late
- [709](709-a-burn-that-no-meter-counted.md) A burn that the loss meter did not count
- [721](721-shams-held-every-coin.md) Valid shams held every coin
- [722](722-penalties-signed-whole.md) Penalties could be cycled out, pinned and rewrapped
- [723](723-padding-took-a-towers-memory.md) Padded spends and large shams took a tower's memory
- [724](724-others-pushed-an-undone-claim-out.md) Others' transactions made a tower forget a claim that a reorg could undo
- [725](725-review-of-penalties-and-the-quote.md) An independent review of whole-signed penalties, towers' memory and the quote
- [726](726-cuts-froze-the-purse.md) A flood that rose froze a tower's funds in its own cuts
- [727](727-shams-took-every-round.md) Open claims took every round
- [728](728-a-success-counted-as-a-miss.md) A success in a revoked state counted as a missed penalty
- [730](730-second-review-of-the-towers.md) A review of the towers' and the chain's last fixes
- [783](783-what-hand-overs-and-health-still-miss.md) What hand-overs and health still miss
- [796](796-direct-copies-share-the-link.md) Direct copies share the link
- [798](798-the-close-over-a-stall.md) The close over a stall, on slow links and past the deadline
- [817](817-a-relays-quota-and-strangers.md) A relay's quota and strangers' records
- [840](840-dust-in-a-penalty.md) Dust in a penalty
- [848](848-a-height-that-was-held-up.md) A height that was held up
- [852](852-the-chains-first-start.md) The chain did not start after a kill in its first start
- [858](858-a-test-that-met-a-change-over.md) A test that met a tower's change-over
- [882](882-reading-without-fjall.md) A tower could not read a store that fjall does not open
- [884](884-a-rewrite-gives-way.md) Uploads stopped in a long rewrite
- [889](889-a-salvage-that-ended-too-soon.md) A salvage ended without records that could be read
- [892](892-a-tower-that-hangs-or-salvages.md) A tower that hung, or had yet to salvage, was called well
- [906](906-new-parts-of-the-promise-check.md) New parts of the promise check
- [920](920-a-colluding-tower-again.md) A colluding tower, tried again on paper (**overturned** by [2020](2020-a-claim-record-takes-two-towers.md))
- [975](975-a-locks-penalty-on-the-dear-rung.md) A claim lock's penalty takes the dear rung with no flood
- [1000](1000-a-round-trip-that-towers-prove.md) A round trip that towers prove
- [1001](1001-a-height-from-a-spent-answer.md) A height from a spent answer
- [1042](1042-linked-but-silent.md) A server that was linked but silent counted as reached
- [1043](1043-a-group-that-lost-its-disks.md) Nothing said that a group had lost all its records
- [1045](1045-a-tower-past-100-million.md) A tower past 100 million records
- [1084](1084-three-limits-that-policy-does-not-end.md) Three limits that policy does not end
- [1100](1100-a-slow-link-stopped-the-watch.md) A slow link to the chain stopped a tower's watch
- [1106](1106-a-move-beside-an-empty-mate.md) A tower moved beside a mate that had copied nothing
- [1109](1109-going-back-to-0.5.0.md) Going back to 0.5.0 is not refused by towers
- [1163](1163-four-leads-on-servers.md) Four leads on servers
- [1202](1202-an-owed-record-at-a-slow-wake.md) An owed record at a slow wake
- [1231](1231-a-flipped-sequence-number.md) A flipped sequence number hid later blocks
- [1232](1232-an-orphans-seal.md) A change of leader hid a group's loss
- [1301](1301-an-added-tower-and-a-halted-relay.md) An added tower hid a group's loss, and a halted relay made one up
- [1520](1520-a-page-on-a-narrow-link.md) A page of blocks on a narrow link
- [1523](1523-towers-that-answer-too-late.md) Towers that answer too late
- [1541](1541-an-unreached-tower-counted-as-slack.md) A tower that no relay reached counted as slack
- [1581](1581-a-grant-that-was-anothers-rival.md) One grant of the faucet was taken for another's rival
- [1583](1583-a-penalty-that-is-listed-twice.md) A penalty is listed twice
- [1651](1651-two-gaps-in-the-towers-guard.md) Two gaps in the guard of a needed tower
- [1660](1660-a-slow-link-was-kept.md) A slow link to the chain was kept
- [2020](2020-a-claim-record-takes-two-towers.md) A claim record takes two towers to open
- [2021](2021-claiming-alone-is-deleted.md) Claiming alone is deleted
- [2041](2041-small-wrong-answers.md) Small wrong answers
- [2043](2043-far-towers-dust-and-old-channels.md) Far towers, dust, and the end of old channels
- [2046](2046-since-when-a-tower-has-records.md) Since when a tower has its group's records
- [2440](2440-a-retiring-tower-seals-its-store.md) A retiring tower seals its store
- [2441](2441-room-that-a-channel-has-earned.md) Room that a channel has earned, and attempts that found no towers
- [2442](2442-towers-count-a-channels-records.md) Towers count a channel's records
- [2460](2460-late-rungs.md) Late rungs beside the towers' coins
- [2541](2541-replacing-keys.md) Replacing keys
- [2960](2960-what-diaries-cost-a-tower.md) What diaries cost a tower
- [2961](2961-a-large-tower.md) A large tower, and its stall
- [2962](2962-renewing-channels.md) Renewing channels, so that towers stop growing
- [2963](2963-ids-that-towers-have-lost.md) Ids that towers have lost
- [3080](3080-a-relay-forgot-a-delivery-too-soon.md) A relay forgot a delivery too soon
- [4001](4001-damage-costs-only-what-it-touches.md) Damage costs a tower only the records that it touches
- [4002](4002-one-bit-dropped-a-whole-store.md) One flipped bit made a tower give up its whole store
- [4003](4003-one-bit-dropped-the-rest-of-the-log.md) One flipped bit in a tower's log dropped all later records
- [4009](4009-a-grant-freed-a-row-that-it-never-showed.md) A batch's grant freed a row that it never showed
- [4100](4100-a-relay-forgets-only-what-towers-have.md) A relay forgets only what towers have
- [4102](4102-history-dropped-from-a-long-backlog.md) A long backlog dropped history (CONN-15)
- [4103](4103-outcomes-acknowledged-before-their-pages.md) Outcomes were acknowledged before their pages (S3, K3, K4)
- [4108](4108-a-new-volume-dropped-finished-payments.md) A new volume dropped finished payments (R9)
- [4318](4318-a-relays-breach-was-soon-forgotten.md) A relay's breach was soon forgotten
- [4320](4320-a-restart-cleared-the-warning-of-lost-records.md) A restart cleared the warning of lost records
- [4401](4401-a-penalty-that-missed-its-window.md) A penalty that missed its window
- [4408](4408-saved-for-ever-at-a-dead-relay.md) Saved for ever at a dead relay
- [4600](4600-free-junk-kept-penalties-out.md) Free junk kept penalties out of blocks
- [4602](4602-a-channel-that-only-pays-was-never-renewed.md) A channel that only pays was never renewed
- [4604](4604-far-towers-gave-the-chain-up.md) Far towers gave the chain up
- [5012](5012-a-leave-that-was-called-off-left-the-channel-closing.md) A leave that was called off left the channel closing
- [5110](5110-delivered-with-no-page.md) A delivery was shown with no page
- [5201](5201-a-waiting-withdrawal-froze-plain-coins.md) A waiting withdrawal froze all plain coins
- [5308](5308-a-sleeper-lost-its-channel-for-idle-money.md) A sleeper lost its channel for money that nobody needed
- [5700](5700-a-colluder-and-a-dead-tower.md) A colluding tower and a dead one
- [5801](5801-stories-in-the-promise-check.md) Stories in the promise check
- [5980](5980-two-dead-towers-of-four-held-payees-back.md) Two dead towers of four held payees back
- [5981](5981-a-tower-that-came-back-late-gave-its-share.md) A tower that came back late gave its share
- [5982](5982-a-direct-claim-to-four-towers-is-late-on-a-narrow-link.md) A direct claim to four towers is late on a narrow link
- [6001](6001-a-tower-gave-its-share-after-the-window.md) A tower gave its share after the window
- [6006](6006-two-short-towers-were-called-a-loss.md) Two short towers were called a loss
- [6109](6109-a-batch-with-no-page-lost-its-key.md) A batch with no page lost its key
- [6200](6200-room-that-only-one-phone-can-use.md) Room that only one phone can use
- [6201](6201-strangers-who-paid-each-other-stopped-their-relays-payments.md) Strangers who paid each other stopped their relay's payments
- [6202](6202-strangers-used-up-a-days-direct-uploads.md) Strangers used up a day's direct uploads
- [6204](6204-one-tower-filled-a-relays-quota-at-its-mates.md) One tower filled a relay's quota at its mates
- [6301](6301-a-cheat-got-a-claims-budget-back.md) A cheat got a claim's budget back
- [6304](6304-rationing-towers-coins.md) Rationing towers' coins does not stop shams
- [6307](6307-a-penalty-counted-the-purse-twice.md) After a penalty the purse was counted twice
- [6453](6453-no-tower-caught-up-past-a-quota.md) No tower caught up once a relay's diaries were past their quota
- [6502](6502-an-order-counted-a-claim-that-a-breach-had-undone.md) An order counted a claim that a breach had undone
- [7102](7102-a-cancel-was-confirmed-before-towers-had-it.md) A cancel was confirmed before towers had it
- [7402](7402-a-restored-trader-counted-an-undone-claim.md) A restored trader counted a claim that her own breach had undone
- [7500](7500-catching-up-past-a-quota.md) A tower did not catch up past a quota
- [8011](8011-no-new-group-of-three.md) No new group of three towers
- [8042](8042-records-that-went-with-a-group.md) Records that went with a removed group
- [8044](8044-seven-closes-and-six-older-seeds.md) Seven closes, and six older seeds
- [8050](8050-the-promises-on-real-processes.md) The promises of 0.9.0, on real processes
- [8071](8071-giving-up-on-towers-is-no-yes.md) Giving up on the towers is no yes
- [8075](8075-a-short-page-of-deliveries.md) A short page of deliveries
- [9071](9071-one-page-for-an-update.md) One page for an update
- [9072](9072-a-grant-goes-out-once.md) A grant goes out once
- [9073](9073-fewer-packets-to-towers.md) Fewer packets to towers gained nothing
- [9130](9130-a-wait-after-saved.md) A wait after *saved*, and a warning beside "All is well"
- [9164](9164-towers-that-start-near-the-tip.md) Towers that start near the tip
- [9381](9381-a-greeting-beside-its-towers.md) A greeting still waits for its towers
- [9382](9382-a-towers-flat-profile.md) What is left of a tower's cost
- [9401](9401-towers-say-their-backlog.md) Towers say their backlog
- [9403](9403-keeping-phones-from-the-towers.md) Keeping phones from the towers was not kept
- [9461](9461-three-round-trips-at-full-size.md) Three round trips at full size
- [9502](9502-dialling-a-silent-tower.md) Dialling a silent tower
- [9661](9661-the-last-full-size-run.md) The last full-size run of 0.9.0
- [10303](10303-received-waits-for-three-towers.md) *Received* waits for three towers: built, and not landed
- [10404](10404-a-refill-lacked-the-newest-claims.md) A refilled tower lacked the newest claims
- [10408](10408-a-busy-channel-filled-its-quota.md) A busy channel filled its quota at the towers
- [10700](10700-a-revocation-that-no-page-followed.md) A revocation that no page followed
- [10703](10703-a-new-tower-got-sleepers-expelled.md) A new tower got sleeping phones expelled
- [11003](11003-two-answers-that-came-only-on-a-busy-machine.md) Two answers that came only on a busy machine
- [11100](11100-unhurried-messages-ride.md) Unhurried messages ride
- [11200](11200-a-greeting-that-waits-for-busy-towers.md) A greeting that waits for busy towers
- [11300](11300-received-waits-for-a-docket.md) *Received* waits for a docket at three towers
- [11602](11602-one-brake-for-all-load.md) One brake for all load
- [11803](11803-a-bulletin-had-no-room-of-its-own.md) A bulletin had no room of its own
- [11900](11900-a-docket-on-a-narrow-link.md) A docket on a narrow link whose relay has lost the towers
- [11901](11901-a-failover-sent-dockets-to-towers.md) A failover sent payees to their towers
- [12002](12002-a-site-for-each-tower.md) A site for each tower
- [12201](12201-one-full-tower-and-one-down.md) One full tower and one down kept payments pending
- [12204](12204-a-new-leader-owes-the-bulletins.md) A new leader forgot the bulletins that were owed
- [12503](12503-a-start-must-wait-for-its-witnesses.md) A start must wait for its witnesses
- [12600](12600-a-late-tower-and-a-silent-one.md) A late tower and a silent one
- [12601](12601-a-second-permit-had-no-second-copy.md) A record under a second permit had no second copy
- [12602](12602-second-copies-while-a-group-retires.md) Second copies while a group retires

## Restores and diaries

- [005](005-backup-from-the-relays-records.md) A backup that costs an update nothing (**partly overturned** by [2070](2070-a-diary-at-the-towers.md))
- [061](061-noticing-a-hung-leader.md) Noticing a hung leader
- [069](069-reviewing-splices-and-backups.md) Reviewing splices and backups
- [101](101-two-copies-at-once.md) Two copies at once
- [200](200-one-writer.md) One file writes a channel
- [202](202-review-of-restores.md) What a penalty proves to a restored wallet
- [205](205-the-keystore.md) The keystore
- [242](242-a-history-that-adds-up.md) A history that adds up
- [250](250-backups-after-a-close.md) Backups after a close
- [253](253-restores-that-never-settled.md) Restores that never settled
- [265](265-a-restore-with-an-old-directory.md) A restore with an old directory, and one that a crash lost
- [283](283-a-claim-lost-at-a-second-restore.md) A claim that a second restore lost
- [401](401-a-hold-signed-in-the-next-channel.md) A hold that was signed again in the next channel
- [405](405-a-lock-of-1-after-a-restore.md) A restored payee opened a lock of 1
- [413](413-dust-at-a-channels-key.md) Dust at a closed channel's key
- [420](420-a-state-proves-no-changes.md) A state does not prove the changes that led to it
- [424](424-received-twice-after-a-restore.md) Received twice after a restore
- [425](425-old-receipts-froze-money.md) Old receipts froze a restored wallet's money
- [430](430-stale-answers-to-a-restore.md) Stale answers to a restore
- [431](431-a-restore-with-a-slow-clock.md) A restore with a slow clock
- [543](543-pay-succeeded-for-nothing.md) `pay --id` exited with 0 for a payment that was never made
- [560](560-review-of-restores.md) An independent review of the fixes for restored wallets
- [561](561-the-chain-orders-restores.md) The chain orders restores
- [563](563-counted-twice-after-a-restore.md) Counted twice after a restore
- [564](564-a-finished-payment-reopened.md) A backup reopened a finished payment
- [671](671-a-payout-after-the-restore.md) A restored wallet finds what the old phone's later close pays out
- [831](831-received-after-a-hand-back.md) Received after a hand-back
- [833](833-a-renamed-wallet.md) A renamed wallet
- [837](837-restores-that-looked-finished.md) Restores that looked finished
- [841](841-a-payout-many-keys-away.md) A payout many keys away
- [844](844-moves-by-a-slow-clock.md) Moves counted by a slow clock
- [846](846-an-endless-backup.md) An endless backup
- [849](849-a-restored-payers-close.md) A restored payer's close
- [861](861-a-restore-and-a-dead-relay.md) A restore that one dead relay kept from ending
- [980](980-a-restored-payee-after-its-own-breach.md) A restored payee after its own breach
- [990](990-a-swept-state-that-looked-stolen.md) A swept state that looked stolen
- [991](991-a-second-restore-found-nothing.md) A second restore found nothing
- [1025](1025-wrong-answers-that-stay.md) Wrong answers that stay
- [1101](1101-a-takeover-revived-an-old-leave.md) A takeover revived an old `leave`
- [1104](1104-a-leave-with-a-silent-relay.md) A restored wallet left before its relay had answered
- [1121](1121-two-waits-at-an-abandoned-relay.md) Two waits at an abandoned relay
- [1220](1220-exact-kills-and-more-parts.md) Exact kills, more parts and two rules of the promise check
- [1310](1310-a-restore-with-a-retired-relay-down.md) A restore with a retired relay down
- [1311](1311-held-payments-at-a-removed-relay.md) Held payments at a removed relay, after a restore
- [1441](1441-a-called-off-leave-took-later-coins.md) A `leave` that was called off took later coins
- [1443](1443-a-takeover-with-a-bad-directory.md) A restore that was refused had taken over
- [1500](1500-an-old-file-under-a-later-log.md) An old file under a later log passed its mark
- [1600](1600-a-restore-after-a-called-off-leave.md) A restore after a called-off `leave` found no coins
- [1700](1700-withdrawals-of-a-restored-copy.md) Withdrawals that a restored copy cancels
- [2070](2070-a-diary-at-the-towers.md) A diary at the towers
- [2090](2090-a-bell-a-summons-and-an-exit.md) A bell, a summons and an exit
- [2111](2111-a-file-that-proves-itself.md) A wallet's file that proves itself
- [2260](2260-lost-phones-on-real-processes.md) Lost phones, tested on real processes
- [2280](2280-review-of-the-claim-window-shares-and-summons.md) Review of the claim window, the shares and the summons
- [2300](2300-seeds-that-failed-after-the-diary.md) Seeds that failed after the diary
- [2340](2340-a-review-of-the-diarys-tests.md) A review of the diary's tests
- [2420](2420-ids-that-outlive-their-pages.md) Ids that outlive their pages
- [2421](2421-write-then-show.md) Write, then show
- [2422](2422-lines-with-an-identity.md) Lines with an identity, and other small fixes of a restore
- [2520](2520-a-daemon-for-businesses.md) A daemon for businesses
- [2521](2521-wages-from-a-spreadsheet.md) Wages from a spreadsheet
- [2621](2621-what-a-wallets-user-met.md) Faults that a wallet's user met
- [2802](2802-statements-and-the-backup.md) Statements, and a backup of the history
- [3120](3120-five-finds-of-the-promise-check.md) Five finds of the promise check
- [3320](3320-a-diary-written-before-it-is-read.md) A diary that is written before it is read
- [4008](4008-a-history-forgot-suspect-notes.md) A restore with a history forgot its suspect notes
- [4104](4104-a-late-diary-lost-a-delivery.md) A late diary lost a delivery (S4)
- [4106](4106-received-was-restored-as-elsewhere.md) A received payment was restored as *elsewhere*
- [4109](4109-a-second-restore-skipped-unread-sales.md) A second restore skipped sales that the first never read (R1)
- [4110](4110-a-restored-claim-held-every-sync-up.md) A restored claim held every sync up (test-record-7)
- [4200](4200-doubts-after-a-restore.md) Doubts after a restore
- [4201](4201-an-id-paid-twice-after-a-group-was-lost.md) An id was paid twice after a group was lost
- [4202](4202-an-id-paid-twice-after-groups-were-added.md) An id was paid twice after groups were added
- [4205](4205-a-paid-row-read-as-unsent.md) A paid row read as unsent
- [4206](4206-a-changed-row-paid-after-a-restore.md) A changed row was paid after a restore
- [4207](4207-a-dead-relay-hid-the-last-payments.md) A dead relay hid the last payments
- [4208](4208-a-restore-slept-through-a-regrouping.md) A restore slept through a regrouping
- [4209](4209-a-diary-drifted-to-a-third-group.md) A diary drifted to a third group
- [4210](4210-short-wakes-showed-no-delivery.md) Short wakes showed no delivery
- [4404](4404-a-restored-wallet-waited-at-its-dead-relay.md) A restored wallet waited at its dead relay
- [4413](4413-a-phone-could-not-greet-the-chain.md) A phone could not greet the chain
- [4516](4516-an-old-log-over-a-backup.md) An old log overwrote an office that was put back
- [4517](4517-a-token-spent-an-old-charge.md) After a restore, a token spent 900 times its daily limit
- [4518](4518-a-backup-that-never-ended.md) The manual's backup of a busy office never ended
- [4541](4541-a-handover-forgot-a-held-back-deposit.md) A handover forgot a deposit that was held back from a leave
- [4542](4542-a-backup-was-renamed-before-it-was-synced.md) A backup replaced the last one before it was on disk
- [4603](4603-a-relay-filled-a-rivals-room-for-diaries.md) A relay filled a rival's room for diaries
- [4700](4700-one-join-for-transfers.md) One join for transfers
- [4701](4701-a-second-faucet-coin.md) A second faucet coin after a restore
- [4702](4702-a-restore-invents-a-deposit.md) A restore invents a deposit
- [4703](4703-a-found-deposit-is-lost.md) A second restore loses a found deposit
- [4705](4705-an-exit-shown-as-sent.md) An exit is shown as money sent away
- [4706](4706-a-refund-counted-twice.md) A restored penalty counts a refund twice
- [4707](4707-an-overtaken-withdrawal.md) An overtaken withdrawal is restored as sent
- [4708](4708-two-channels-with-one-name.md) Two channels get one name in the diary
- [4709](4709-a-claim-judged-before-its-backup.md) A claim is judged before the backup has come
- [5002](5002-a-salvage-dropped-diaries-with-no-heading.md) A salvage dropped diaries that had lost their heading
- [5010](5010-a-leave-sent-a-claims-coin-before-its-close-was-read.md) A leave sent a claim's coin before its close was read
- [5011](5011-a-collected-note-kept-the-date-of-its-restore.md) A collected note kept the date of its restore
- [5100](5100-one-join-for-payments.md) One join for a restore's payments
- [5101](5101-a-half-read-diary.md) A half-read diary ended payments as elsewhere
- [5102](5102-a-copys-outbox.md) A restored copy gave its outbox up too soon
- [5105](5105-a-diary-that-grew.md) A paused restore never read the last pages
- [5106](5106-a-channel-with-two-names.md) A live channel was read as ended
- [5107](5107-a-late-reader-summoned.md) An overtaken restore closed the later phone's channel
- [5109](5109-a-slow-payees-backlog.md) A slow payee's backlog was restored as elsewhere
- [5111](5111-a-heard-delivery-given-up.md) A heard delivery ended as elsewhere
- [5112](5112-summoning-before-a-close.md) Summoning before a close that nobody vouches for: tried, and taken out
- [5200](5200-money-that-may-go-back-stays.md) Money that may go back stays with the wallet
- [5202](5202-a-restored-payee-never-claimed.md) A payee that was restored in mid-claim never claimed
- [5205](5205-a-silent-relay-hid-lost-pages.md) A silent relay hid lost pages
- [5206](5206-the-diary-let-suspect-notes-go.md) The diary let suspect notes go
- [5207](5207-an-unsigned-funding-held-a-restore-up.md) An unsigned funding held a restore up
- [5403](5403-a-cancelled-withdrawal-had-no-event.md) A cancelled withdrawal had no event
- [5404](5404-event-numbers-fell-on-a-new-machine.md) Event numbers fell on a new machine
- [5421](5421-sending-withheld-notes-skipped-the-checks.md) Sending withheld notes skipped a payment's checks
- [5600](5600-the-chain-ends-a-lost-phones-transfers.md) The chain ends a lost phone's transfers
- [5601](5601-a-second-restore-counted-a-spent-channel.md) A second restore counted a spent channel
- [5602](5602-an-unsigned-withdrawal-was-restored-as-spent.md) An unsigned withdrawal was restored as spent
- [5603](5603-a-signed-splice-was-restored-as-a-close.md) A signed splice was restored as a close
- [5604](5604-a-restore-across-midnight-falsified-two-days.md) A restore across midnight falsified two days
- [5605](5605-a-replaced-phones-backup-invented-two-lines.md) A replaced phone's backup invented two lines
- [5606](5606-a-close-was-listed-twice.md) A close was listed twice
- [5607](5607-a-withdrawal-from-plain-coins-was-restored-as-elsewhere.md) A withdrawal from plain coins was restored as elsewhere
- [5609](5609-a-new-coin-was-brought-forward.md) A new coin was brought forward
- [5610](5610-a-restore-dropped-a-channel-with-no-state.md) A restore dropped a channel with no state
- [5611](5611-old-history-counted-from-the-day-of-the-restore.md) Old history counted from the day of the restore
- [5701](5701-numbers-in-a-page-that-overflow.md) Numbers in a diary page that overflow
- [5803](5803-false-losses-of-restored-payers.md) False losses of restored payers
- [5900](5900-a-restored-wallet-with-no-channel-sent-no-pages.md) A restored wallet that got no channel sent no pages
- [5951](5951-a-restore-in-place-repeated-events.md) A restore in place repeated events under new numbers
- [5960](5960-a-sale-that-0-7-0-restored-in-place-was-paid-again.md) A sale that 0.7.0 restored in place was paid again
- [5961](5961-a-restore-with-no-diary-had-no-doubt.md) A restore with no diary had no doubt
- [6007](6007-a-twin-opened-a-waived-lock.md) A restored wallet opened a lock that its lost phone could waive
- [6014](6014-a-relay-hung-up-on-a-restore.md) A relay hung up on this release's restores
- [6016](6016-a-late-page-dropped-a-debt.md) A late page dropped a debt
- [6101](6101-a-relay-could-hide-a-payment-that-had-no-page.md) A relay could hide a payment that had no page
- [6102](6102-an-abandoned-restore-left-a-false-doubt.md) An abandoned restore left a false doubt
- [6104](6104-what-0-7-0-restored-and-then-lost-was-paid-again.md) What 0.7.0 restored and then lost was paid again
- [6105](6105-a-lost-move-left-an-id-free.md) A lost move left an id free
- [6106](6106-a-restored-payee-kept-a-refunded-payment.md) A restored payee kept a refunded payment
- [6108](6108-two-withdrawals-under-one-id-were-listed-as-one.md) Two withdrawals under one id were listed as one
- [6110](6110-a-restore-awaited-a-removed-relay.md) A restore awaited a removed relay
- [6111](6111-a-late-diary-lost-a-debt.md) A diary that was read late lost a debt
- [6112](6112-an-old-file-awaited-every-relay.md) An old file awaited every relay
- [6420](6420-restores-with-no-diary.md) Three faults of a restore with no diary
- [6600](6600-a-cancelled-row-was-paid-after-a-restore.md) A cancelled row was paid after a restore
- [6601](6601-a-second-restore-reused-event-numbers.md) A second restore reused event numbers
- [6602](6602-leave-ended-before-its-page.md) A leave ended before its page
- [6603](6603-a-copy-booked-what-another-had-spent.md) A copy booked what another had spent
- [6604](6604-a-restore-in-place-redated-a-close.md) A restore in place redated a close
- [6605](6605-a-late-diary-listed-a-fee-twice.md) A late diary listed a fee twice
- [6606](6606-lost-notes-were-brought-forward.md) Lost notes were brought forward
- [6607](6607-an-order-finished-an-abandoned-restore.md) An order finished an abandoned restore
- [6608](6608-an-unfinished-restore-named-spent-money.md) An unfinished restore named spent money
- [6700](6700-a-restored-payee-handed-back-what-it-had-received.md) A restored payee handed back what it had received
- [7100](7100-a-relay-forgot-a-debt-before-it-was-repaid.md) A relay forgot a debt before it was repaid
- [7105](7105-a-faucets-coin-with-a-drawn-id.md) A faucet's coin with a drawn id
- [7106](7106-a-failed-id-had-no-page.md) A failed id had no page, and paid after a restore
- [7200](7200-a-sync-finished-an-abandoned-restore.md) A sync finished an abandoned restore
- [7201](7201-an-unpaid-withdrawal-counted-as-paid.md) An unpaid withdrawal counted as paid
- [7203](7203-a-debt-stopped-a-backlogs-receipts.md) A debt stopped a backlog's receipts
- [7204](7204-a-leave-from-plain-coins-had-no-line.md) A leave from plain coins had no line
- [7205](7205-an-old-file-named-spent-money.md) An old file named spent money
- [7301](7301-an-aged-channel-had-a-young-diary.md) An aged channel had a young diary
- [7400](7400-a-log-of-0-7-0-overwrote-a-backup.md) A log of 0.7.0 overwrote an office that was put back
- [8000](8000-handlers-by-subject.md) Handlers by subject
- [8070](8070-patience-for-a-slow-restore.md) A restore's patience follows its link
- [8100](8100-only-a-repayment-ends-a-debt.md) Only a repayment ends a debt
- [8101](8101-not-known-yet-after-a-restore.md) "Not known yet" after a restore
- [8131](8131-lasting-keys-for-lines-and-events.md) Lasting keys for lines and events
- [8140](8140-a-second-look-at-restores.md) A second look at restores and histories
- [8190](8190-an-office-proves-that-it-is-the-latest.md) An office proves that it is the latest
- [8250](8250-the-boot-clock-counts-for-accept.md) The boot clock counts for `accept` and for restores
- [9011](9011-a-stopped-chain-or-a-wrong-clock.md) A stopped chain, or a wrong clock
- [9040](9040-a-timeout-ends-one-claim.md) A timeout ends one claim, not the payment
- [9070](9070-a-restored-close-lost-its-fee.md) A restored close lost its fee for a moment
- [9220](9220-a-record-with-deposed-leaders.md) A record with deposed leaders, and with witnesses
- [9634](9634-a-registrar-tells-its-book-from-a-backup.md) A registrar tells its book from a backup
- [10009](10009-a-paid-key-was-called-rejected.md) A key that was paid was called rejected
- [10011](10011-event-numbers-of-the-successor.md) A superseded file used its successor's event numbers
- [10015](10015-what-the-tests-of-the-fixes-left-open.md) What the tests of the fixes left open
- [10300](10300-a-state-that-no-page-could-hold.md) A state that no page could hold
- [10301](10301-a-refund-before-the-diary-was-read.md) A restored wallet handed money back before it had read its diary
- [10302](10302-a-full-diary-froze-its-wallet.md) A full diary froze its wallet
- [10304](10304-a-restored-victim-stayed-with-its-cheat.md) A restored victim stayed with the relay that had cheated it
- [10405](10405-a-large-backup-never-arrived.md) A large backup never arrived
- [10508](10508-customers-of-an-ended-relay-got-no-pass.md) The customers of an ended relay got no pass
- [10605](10605-a-token-spent-its-limit-again-after-a-restore.md) A token spent its limit again after a restore
- [11001](11001-a-deposit-stopped-at-512-coins.md) A deposit stopped at 512 coins
- [11004](11004-what-the-tests-of-the-second-fixes-left-open.md) What the tests of the second fixes left open
- [11600](11600-an-outcome-that-died-with-its-leader.md) An outcome that died with its leader
- [11802](11802-three-more-seeds.md) More seeds: a payment to oneself, late signatures, a false alarm, and one hash twice
- [11804](11804-ways-out-of-a-full-diary.md) Ways out of a full diary
- [12202](12202-a-restore-in-mid-renewal.md) A restore in mid-renewal said *elsewhere*
- [12205](12205-a-restored-file-lacked-the-successes.md) A restored file did not claim a published lock
- [12207](12207-a-late-backup-took-an-end-back.md) A late backup took an end back
- [12208](12208-tests-that-are-strict-again.md) Tests that are strict again
- [12209](12209-lists-and-queues-that-end-for-size.md) Lists and queues that end for their size
- [12303](12303-a-backup-replaced-a-later-one.md) A backup replaced a later one, or a link

## Wallets and apps

- [042](042-wallet-file.md) The wallet's file
- [067](067-words-and-addresses.md) Words, addresses, and the commands around them
- [150](150-encrypting-the-wallet.md) Encrypting the wallet's file
- [151](151-the-api-for-apps.md) The API for apps
- [256](256-an-independent-check-on-real-processes.md) An independent check on real processes
- [287](287-the-last-microseconds-of-a-command.md) The last microseconds of a command (**overturned** by [2112](2112-never-guess-a-repeat.md))
- [409](409-a-late-poll.md) A late poll closed a settled channel
- [534](534-a-second-network-on-a-host.md) A second network took the first one's units
- [541](541-a-failed-rekey.md) A `rekey` that failed had changed the key
- [542](542-a-wallet-freed-in-a-sync.md) Freeing a wallet during another's sync aborted the app
- [596](596-review-of-the-chain-and-commands.md) An independent review of the fixes to the chain, the transport and the commands
- [622](622-a-payee-kept-too-busy-to-close.md) A payee that was kept too busy to close
- [670](670-patience-that-adds-up.md) Patience with a dead relay adds up over wakes
- [673](673-a-withdrawal-to-oneself.md) A withdrawal to the wallet's own address comes back as a deposit
- [834](834-a-close-that-may-be-a-repeat.md) A close that may be a repeat
- [835](835-left-at-a-relay-that-has-ended.md) A wallet that has left, at a relay that has ended
- [839](839-reading-and-panics.md) Reading from a full disk, and panics in an app
- [895](895-a-move-that-was-called-off.md) A move that was called off
- [1312](1312-a-wait-for-a-move-that-never-came.md) A wait for a move that never came
- [1444](1444-two-wipes-at-once.md) Commands failed with "in use" beside `rekey`
- [1501](1501-a-deposit-in-an-app-after-a-cut-leave.md) In an app, a deposit went to an old leave's address
- [1503](1503-a-reader-removed-an-open-wallets-log.md) A reader removed an open wallet's log
- [1505](1505-dates-after-a-sleep.md) A payment after a sleep was dated too early
- [1542](1542-apply-was-done-too-soon.md) `apply` said Done with a stale or a halted node
- [1560](1560-a-last-resort-given-twice.md) A repeated `close --unchecked` closed the next channel too
- [1691](1691-a-wait-that-ended-before-the-answer.md) A test's wait ended before the relay's answer
- [2110](2110-a-fork-defeated-the-lock.md) A fork defeated the lock and the mark
- [2112](2112-never-guess-a-repeat.md) Never guess a repeat
- [2200](2200-small-fixes-of-a-phones-input.md) Sockets on Apple's systems, and pasted invoices
- [2700](2700-a-library-that-an-app-can-ship.md) A library that an app can ship
- [2860](2860-the-app-library-under-test.md) The app library under an independent test
- [3250](3250-a-first-change-from-the-docs.md) A first change from the docs
- [4310](4310-advised-commands-lacked-their-arguments.md) Advised commands lacked their arguments
- [4503](4503-a-total-that-was-not-checked.md) A wrong total was passed over
- [4523](4523-wait-was-overrun.md) `--wait` was overrun by four seconds
- [4704](4704-an-old-phones-statement.md) An old phone's statement goes below zero
- [5306](5306-a-peer-saved-against-an-old-statement.md) A peer saved against an old statement
- [5405](5405-a-fast-clock-hid-lines-from-statements.md) A fast clock hid lines from statements
- [5407](5407-a-mistyped-tz-gave-a-statement-in-utc.md) A mistyped `TZ` gave a statement in UTC
- [5415](5415-generated-clients-could-not-read-the-history.md) Generated clients could not read the history
- [5418](5418-a-fork-of-python-hung-beside-the-logger.md) A fork of Python hung beside the logger
- [5952](5952-a-slow-clock-moved-true-lines.md) A slow clock moved true lines for good
- [6305](6305-an-earlier-app-dropped-the-new-kinds-holds.md) An earlier app dropped the holds of the new kind of channel
- [7104](7104-an-empty-statement-of-forgotten-days.md) An empty statement of forgotten days
- [7403](7403-a-slow-top-up-was-no-regression-of-sharing.md) Sharing a narrow link has not slowed top-ups
- [8192](8192-a-webhook-keeps-its-place.md) A removed webhook keeps its place
- [8251](8251-a-date-from-the-relay.md) The history takes its date from the relay
- [9190](9190-a-statement-says-what-it-may-lack.md) A statement says what it may lack
- [9632](9632-a-library-for-cheap-phones.md) A library for cheap phones
- [10008](10008-replace-paid-both-withdrawals.md) `--replace` paid both withdrawals
- [10601](10601-only-the-calendar-reads-the-wall-clock.md) Only the calendar reads the wall clock
- [12306](12306-a-statement-read-all-later-history.md) A statement read all later history

## Trade

- [006](006-forwarding-buckets.md) Finding a payee that has moved, without naming it
- [221](221-one-order-for-forwarding-records.md) One order for forwarding records
- [241](241-orders-that-are-safe-to-repeat.md) Orders that are safe to repeat
- [269](269-two-withdrawals-that-were-not-made.md) Two withdrawals that were not made
- [530](530-an-amount-across-lines.md) An amount read across lines
- [531](531-invisible-marks.md) Invisible marks round an invoice or an address
- [540](540-an-heirs-invoice.md) An heir's invoice named the wrong relay
- [595](595-amounts-words-and-invoices-again.md) Amounts, words and invoices, again
- [672](672-paid-while-a-close-runs-out.md) A wallet that has left is paid while its last close runs out
- [674](674-a-close-given-twice.md) The repeat of a killed `close` leaves the next channel open
- [832](832-a-damaged-index.md) A damaged index
- [1028](1028-a-report-and-a-power-cut.md) A report that a power cut lost
- [1105](1105-a-refused-order-and-a-repeated-close.md) A refused order made a repeated `close` a new one
- [1504](1504-a-report-that-no-backup-has.md) After a restore of a file, a new equal order pays nothing
- [1561](1561-an-invoice-in-mid-move.md) An invoice named a relay that did not know the phone yet
- [1601](1601-a-wallet-that-left-in-mid-move.md) A wallet that leaves in mid-move cannot be paid
- [1602](1602-the-repeat-of-a-last-resort.md) The refused repeat of `close --unchecked` misled
- [1604](1604-an-invoice-of-a-guessed-relay.md) A restore that was cut short showed an invoice that was refunded at once
- [2113](2113-small-fixes-of-the-wallet.md) Small fixes of the wallet
- [2522](2522-a-till-beside-a-payroll.md) A till beside a payroll
- [2620](2620-a-machine-lost-in-mid-payroll.md) A machine that is lost in mid-payroll
- [2662](2662-withdrawing-once.md) Withdrawing once
- [2720](2720-checking-withdrawals-and-the-line.md) An independent check of withdrawals, fees and the line
- [2800](2800-a-ticket.md) A ticket
- [2820](2820-orders.md) Orders that are paid once
- [2821](2821-names.md) Names and their certificates
- [2840](2840-notes-for-a-sale-with-no-coverage.md) Notes, for a sale with both phones offline
- [2900](2900-a-replaced-withdrawal-and-old-receipts.md) A replaced withdrawal, and old receipts
- [3060](3060-a-market-under-faults.md) A market under faults
- [3140](3140-what-a-trader-could-still-lose.md) What a trader could still lose
- [3290](3290-the-candidate-under-the-promise-check.md) The candidate under the promise check
- [4011](4011-a-withdrawal-named-a-coin-in-mid-split.md) A withdrawal named a coin that its relay was splitting
- [4101](4101-a-payroll-paid-twice-after-a-stall.md) A payroll was paid twice after a short stall (CONN-1)
- [4105](4105-an-order-ignored-an-unproved-payment.md) An order ignored a payment that ended unproved (S1, K14, K15)
- [4203](4203-an-offline-sale-paid-again.md) An offline sale was paid again
- [4204](4204-a-restored-copy-submitted-a-cancelled-sale.md) A restored copy submitted a cancelled sale
- [4313](4313-a-replaced-withdrawal-was-said-to-be-ordered.md) A replaced withdrawal was said to be ordered
- [4500](4500-a-wage-split-by-a-comma.md) A wage of 1,250.50 was paid as 1.00
- [4502](4502-a-wage-from-the-wrong-column.md) A comma in a name paid the hours as the wage
- [4504](4504-two-buyers-notes-in-one-order.md) Two buyers' notes mixed in one order
- [4505](4505-one-name-for-two-orders.md) An order for 5,000 was accepted on a ticket for 500
- [4506](4506-notes-of-a-retired-relay.md) A trader lost accepted notes when the buyer's relay was retired
- [4507](4507-true-tickets-called-false.md) After a relay's key was replaced, true tickets were called false
- [4508](4508-pay-after-a-withheld-sale.md) After `cancel`, `pay` reported success and paid nothing
- [4509](4509-saved-though-never-submitted.md) `pay` said `saved` for a sale that no relay knew
- [4510](4510-cancel-by-a-notes-id.md) `cancel` by a note's own id came "too late"
- [4511](4511-a-key-showed-one-note.md) The key of a sale showed only its largest note
- [4514](4514-a-token-locked-the-balance.md) A token with a small limit locked the whole balance
- [4520](4520-a-fast-clock-deleted-events.md) A clock that was far ahead deleted unread events
- [4521](4521-accepted-named-no-order.md) The event `accepted` named no order, and three notes said `paid` three times
- [4522](4522-a-purse-locked-past-its-expiry.md) After a close, a purse stayed locked past its expiry
- [4524](4524-a-paid-sale-could-not-be-repeated.md) The repeat of a delivered sale in notes failed
- [4540](4540-an-equal-order-from-before-the-upgrade.md) An equal order from before the upgrade was paid again
- [4545](4545-the-http-balance-did-not-add-up.md) The balance over HTTP did not add up
- [4546](4546-a-missed-ticket-was-accepted-again.md) A missed ticket was accepted again
- [4807](4807-a-retired-relay-kept-nothing.md) A retired relay kept nothing for its notes
- [5103](5103-a-sale-with-two-entries.md) A delivered sale was told as elsewhere
- [5108](5108-a-buyers-ticket.md) A restored buyer had no ticket
- [5203](5203-an-older-order-paid-again.md) An order of 0.6.2 was paid again, unless its file was upgraded directly
- [5302](5302-a-withdrawal-stranded-a-traders-notes.md) A withdrawal stranded a trader's notes
- [5400](5400-a-sale-in-notes-was-paid-in-part.md) A sale in notes was paid in part
- [5402](5402-a-bound-purse-ended-with-its-traders-old-relay.md) A bound purse ended with its trader's old relay
- [5408](5408-a-missed-ticket-was-accepted-after-a-restart.md) A missed ticket was accepted again after a restart
- [5410](5410-batches-misjudged-orders-and-names.md) Batches misjudged orders and names
- [5411](5411-two-calls-could-not-be-repeated.md) Two calls could not be repeated
- [5412](5412-the-history-called-withheld-notes-saved.md) The history called withheld notes `saved`
- [5416](5416-name-and-wake-token-were-refused-beside-a-daemon.md) `name` and `wake-token` were refused beside a daemon
- [5424](5424-a-queued-payment-passed-for-a-sale-in-notes.md) A queued payment passed for a sale in notes
- [5501](5501-a-drain-that-ended-in-mid-move.md) A drain that ended in mid-move
- [5950](5950-contested-orders-stalled-a-sale-in-notes.md) Contested orders stalled a sale in notes
- [6100](6100-an-order-was-refused-and-then-paid.md) An order was refused, and then paid
- [6103](6103-an-old-equal-order-was-paid-again.md) An old equal order was paid again
- [6302](6302-a-restore-cost-half-of-each-purse.md) A restore cost up to half of each purse
- [6500](6500-a-sale-in-notes-moves-as-one-payment.md) A sale in notes moves as one payment
- [7002](7002-where-the-documents-disagreed.md) Where the documents disagreed
- [7003](7003-a-first-payment-counted-as-a-repeat.md) A first payment counted as a repeat
- [7004](7004-a-refunded-sale-gave-its-dead-code.md) A refunded sale gave its dead code
- [7302](7302-a-penalized-line-had-the-purse-too.md) A penalized line had the purse too
- [7401](7401-short-wakes-collected-nothing-of-a-large-sale.md) Short wakes collected nothing of a large sale
- [7404](7404-clocks-and-tickets-that-stay-open.md) Clocks and tickets that stay open
- [8161](8161-a-purse-is-admitted-whole.md) A purse is admitted whole
- [8191](8191-a-payroll-that-reads-two-ways.md) A payroll that reads two ways is refused
- [8200](8200-a-second-look-at-the-office.md) A second look at the office and at payrolls
- [9132](9132-business-in-order-of-arrival.md) Business in order of arrival
- [9191](9191-the-payee-asks-for-time.md) The payee asks for time
- [9192](9192-a-registrar-that-phones-ask.md) A registrar that phones ask
- [9440](9440-passes-that-no-phone-carries.md) Passes that no phone carries
- [9582](9582-a-firm-at-ten-times-its-size.md) A firm at ten times its size
- [9631](9631-a-pass-is-checked-before-a-payroll.md) A pass is checked before a payroll, and three other answers
- [10001](10001-the-relays-vouch-for-the-registrars-book.md) The relays vouch for the registrar's book
- [10004](10004-the-registrar-cut-its-callers-off.md) The registrar cut its callers off
- [10006](10006-rows-above-a-payrolls-heading.md) Rows above a payroll's heading
- [10007](10007-a-backup-under-the-latest-log.md) A registrar's backup under the latest log
- [10010](10010-several-events-called-an-order-paid.md) Several events called one order paid
- [10012](10012-a-polled-daemon-stood-still.md) A daemon that was polled stood still
- [10013](10013-a-restored-traders-pass.md) A restored trader's pass
- [10014](10014-a-rounded-reading-was-a-reboot.md) A rounded reading of the boot clock was a reboot
- [10204](10204-a-float-for-open-notes.md) A float for open notes
- [10207](10207-a-retired-peers-notes-lost-their-coins.md) A retired peer's notes lost their coins
- [10402](10402-notes-accepted-twice.md) A restored trader accepted the same notes twice
- [10403](10403-a-missed-ticket-accepted-again.md) A missed ticket was accepted again
- [10501](10501-no-limit-takes-an-accepted-sale.md) No limit takes an accepted sale
- [10503](10503-a-purse-over-the-days-limit.md) A purse over the day's limit was filled in part
- [10504](10504-a-daemon-never-heard-of-a-new-policy.md) A daemon never heard of a new policy
- [10506](10506-seats-follow-the-relays-reports.md) The registrar's seats follow the relays' reports
- [10507](10507-in-force-only-after-every-census.md) A suspension was said to be in force, and was not
- [10600](10600-a-deadline-from-a-fast-clock.md) A trader was told a deadline that was hours too late
- [10602](10602-a-repeated-order-was-paid-twice.md) An order that was repeated after a restore was paid twice
- [10604](10604-a-tills-repeat-was-refused.md) A till's repeat was refused though its sale was accepted
- [10701](10701-todays-order-of-the-groups.md) Today's order of the groups was taken for where things are
- [11704](11704-a-sale-was-submitted-again.md) A sale was submitted again
- [11705](11705-four-ways-to-lose-a-float.md) Four ways to lose a float
- [11805](11805-a-renewed-order-waited-for-its-page.md) A renewed order waited for its page
- [12004](12004-what-the-tests-of-the-third-fixes-left-open.md) What the tests of the third fixes left open
- [12100](12100-a-float-belongs-to-its-phone.md) A float belongs to its phone
- [12101](12101-a-settled-wallet-with-queued-orders.md) A settled wallet with queued orders
- [12106](12106-floats-that-are-earned.md) Floats that are earned
- [12200](12200-an-order-was-paid-twice-before-its-docket.md) An order was paid twice before its docket
- [12203](12203-a-bill-marks-its-wording.md) A restored shop took a new order for a paid one
- [12206](12206-renewals-in-short-wakes.md) Two more faults of renewed orders
- [12300](12300-a-paid-row-held-up-a-payroll.md) A paid row held up a payroll
- [12301](12301-a-limit-that-passes-delays-an-order.md) A limit that passes delays an order
- [12302](12302-a-payroll-waited-after-its-rows-were-paid.md) A payroll waited after its rows were paid
- [12304](12304-views-that-disagreed.md) Views that disagreed
- [12305](12305-a-chosen-id-of-twelve-digits.md) A chosen id of twelve digits
- [12308](12308-small-faults-and-leads.md) Small faults and leads
- [12401](12401-a-correction-delivered-the-mistake.md) `withdraw --replace` delivered the order that it was to replace
- [12700](12700-an-idle-wallet-never-heard.md) An idle wallet never heard of its limit
- [12701](12701-a-limit-from-a-file.md) A trader and her relay knew different limits
- [12702](12702-a-withdrawal-jammed-a-suspended-wallet.md) A withdrawal jammed a suspended wallet
- [12703](12703-two-purses-at-once.md) Two purses at once passed the day's limit
- [12705](12705-passes-among-the-promises.md) Passes and numbers among the promises

## Trunks and funds

- [004](004-guest-signs-last.md) One opening protocol, in which the guest signs last
- [025](025-p2wsh-outputs.md) P2WSH wherever one signature spends
- [026](026-reserve-and-splits.md) Splits prepay, and small locks carry their own fee
- [047](047-what-the-seeds-found.md) What the seeds found
- [063](063-two-top-up-policies.md) Two top-up policies
- [064](064-trunks-under-shortage.md) Trunks and coins when funds are short
- [080](080-seeds-without-lost-phones.md) The failing seeds that had no lost phone
- [111](111-leaving-a-relay-that-gives-no-channel.md) Leaving a relay that gives no channel
- [112](112-a-top-up-on-a-slow-link.md) A top-up on a slow link
- [113](113-carrying-more-on-the-same-funds.md) Carrying more on the same funds
- [114](114-room-for-strangers.md) Room for strangers
- [141](141-taproot-trunk-locks.md) Trunk locks stay P2WSH
- [226](226-a-visit-that-never-came.md) A visit that never came
- [252](252-what-was-left-over.md) What was left over
- [254](254-races-at-an-opening.md) Races at an opening, and a lock that cannot follow
- [262](262-a-lock-that-goes-with-its-trunk.md) A lock that goes with its trunk
- [263](263-refused-moves-and-swapped-splices.md) A refused move, and two leftovers of swapped splices
- [267](267-outwait-the-relay-for-amends.md) A wallet outwaits its relay for a void channel's amends
- [270](270-a-trunk-refused-for-good.md) A trunk that was refused for good, and a design for the lock that cannot follow
- [272](272-a-lock-that-is-waived.md) A lock on chain that is waived
- [328](328-room-ahead-of-need.md) Room ahead of need
- [350](350-the-relays-parts.md) Types for the relay's parts
- [361](361-holds-of-a-returned-funding.md) The holds of a void channel that comes back
- [402](402-a-repayment-that-outlived-its-channel.md) A repayment that outlived its channel
- [411](411-a-clock-that-stopped.md) A clock that stopped with the device
- [429](429-a-withdrawal-and-unchecked-coins.md) A withdrawal and unchecked coins
- [432](432-a-funding-that-was-given-up.md) A funding that was given up
- [455](455-holds-of-a-splice-that-beats-a-close.md) The holds of a splice that beats a close
- [458](458-amends-beside-the-funding.md) Amends beside the funding
- [459](459-a-late-splice-and-a-second-channel.md) A late splice and a second channel
- [461](461-coins-for-closes-with-a-deadline.md) Coins for closes with a deadline
- [463](463-a-close-that-nobody-publishes.md) A close that nobody publishes
- [464](464-a-void-channels-deliveries.md) A void channel's deliveries
- [477](477-thin-trunks.md) A host takes only a few trunks that cost it more than their guest
- [500](500-failed-save.md) A failed save did not stop writes
- [581](581-amends-and-a-funding-kept-back.md) Amends, and a funding that is kept back
- [582](582-strangers-that-come-back.md) Strangers that come back
- [585](585-review-of-closes.md) An independent review of a relay's closes
- [630](630-a-relay-that-cannot-be-removed.md) A relay that cannot be removed
- [646](646-review-of-top-ups-and-amends.md) An independent review of the bounds on top-ups, loans and small holds
- [662](662-a-withdrawal-and-a-stuck-funding.md) A withdrawal of everything was cancelled beside a stuck funding
- [703](703-older-channels-are-spliced.md) Older channels move to the new kind
- [714](714-a-void-splice-cost-a-phone-its-place.md) A void splice cost an old phone its place
- [743](743-thin-and-stalled-trunks.md) No thin trunk, and no opening without end
- [747](747-a-late-answer-to-an-opening.md) A late answer to a trunk that was given up
- [748](748-take-backs-and-honest-phones.md) Take-backs closed honest phones' channels
- [749](749-bounds-that-stalled-payees.md) Three bounds that stalled honest phones
- [750](750-review-of-trunks-and-drains.md) Review of the new trunk, and of the bounds on drains
- [815](815-the-loss-meter.md) The loss meter
- [836](836-a-relay-that-gives-no-channel.md) A relay that answers and gives no channel; a deposit that is gone
- [843](843-a-splice-that-had-lost.md) A splice that had lost
- [897](897-a-lost-splice-that-won.md) What a relay kept when a lost splice won
- [922](922-a-key-for-the-faucet.md) One request denied new relays their funds
- [923](923-late-amends.md) Amends that come late, or never
- [981](981-a-leaver-came-back-only-once.md) A leaver came back only once
- [1061](1061-a-lapsed-top-up-and-unused-channels.md) A lapsed top-up, and a fifth unused channel
- [1140](1140-a-splice-with-a-void-coin.md) A splice with a void coin
- [1141](1141-waits-that-began-anew.md) Waits that began anew at each wake
- [1183](1183-lone-timeouts-overfill.md) Lone timeouts that overfill the blocks
- [1641](1641-a-phones-close-taken-for-a-trunks.md) A run took a lost phone's close for a trunk's
- [3220](3220-room-for-what-a-payee-has-used.md) Room ahead, for what a payee has used
- [3221](3221-capital-and-closes-with-long-margins.md) Capital and closes with long margins and notes
- [3310](3310-the-servers-under-test.md) The last changes to the servers, under test
- [4004](4004-a-sync-hung-up-before-its-renewal.md) A sync hung up before the renewal that it had announced
- [4107](4107-a-splice-signed-before-its-state.md) A splice was signed before towers had its state or its id (test-record-1, -5, -6)
- [4402](4402-unfinished-splices-locked-a-phone-out.md) Unfinished splices locked a phone out
- [4403](4403-lost-attempts-held-up-the-next-splice.md) Lost attempts held up the next splice
- [4512](4512-deposit-carried-out-a-leave.md) `deposit` carried out the leave that it should call off
- [4800](4800-one-plan-for-a-relays-money.md) One plan for a relay's money
- [4801](4801-spent-trunks-filled-every-place.md) Spent trunks filled every place
- [4802](4802-a-large-payment-left-no-trunk.md) A large payment left two relays with no trunk
- [4803](4803-a-pinned-trunk-hid-a-need.md) A pinned trunk hid the need for a larger one
- [4804](4804-an-idle-relay-churned-trunks.md) An idle relay opened and closed trunks
- [4805](4805-a-top-up-needed-too-many-coins.md) A top-up needed too many coins
- [4809](4809-a-mesh-opened-with-tiny-caps.md) A mesh opened with tiny caps
- [4820](4820-two-peers-took-each-others-trunk.md) Two peers took each other's trunk
- [5001](5001-a-phone-believed-a-chain-that-had-lost-its-blocks.md) A phone believed a chain that had lost its blocks
- [5300](5300-one-cover-for-all-that-is-saved.md) One cover for all that is saved
- [5301](5301-payments-were-saved-that-got-no-room.md) Payments were saved that got no room
- [5304](5304-a-poor-relay-waited-for-nothing.md) A poor relay waited for nothing
- [5305](5305-a-payment-that-fitted-a-trunk-did-not-follow.md) A payment that fitted a trunk did not follow its payee
- [5309](5309-the-loss-bound-held-a-merchant-up.md) The loss bound held a merchant up
- [5312](5312-small-payments-to-a-relay-that-was-down-were-rejected.md) Small payments to a relay that was down were rejected
- [5426](5426-a-token-locked-more-than-its-limit-offline.md) With no coverage, a token locked more than its limit
- [5505](5505-a-top-up-from-a-coin-that-was-not-final.md) A top-up from a coin that was not final
- [5804](5804-a-free-splice-hid-a-theft.md) A free splice hid a theft
- [6203](6203-strangers-pages-stopped-every-splice.md) Strangers' pages stopped every splice
- [6300](6300-a-relay-with-no-leader-lost-trunk-locks.md) A relay with no leader lost its trunk locks
- [6303](6303-a-funding-with-a-coin-that-does-not-exist.md) A funding with a coin that does not exist
- [6306](6306-free-deposits-passed-the-loss-bound.md) Free deposits passed the loss bound
- [6402](6402-old-channels-could-last-for-good.md) Channels of 0.6 could last for good
- [7001](7001-jitter-kept-a-limit-that-held-nobody-back.md) Jitter kept a limit that held nobody back
- [7005](7005-the-fees-of-top-ups-ate-the-cover.md) The fees of top-ups ate the cover
- [7006](7006-a-top-up-takes-another-payments-cap.md) A top-up takes another payment's cap
- [7300](7300-closes-after-a-wait-for-witnesses.md) Closes after a wait for witnesses
- [7304](7304-a-trunk-that-helped-neither-relay.md) A trunk that helped neither relay
- [8041](8041-a-cap-on-trunk-timeouts.md) A cap on trunk locks that time out together
- [8160](8160-coins-for-all-that-is-saved.md) Coins for all that is saved
- [8165](8165-what-the-cover-costs.md) What the cover costs
- [9343](9343-slow-seeds.md) Why slow seeds miss the 30 s
- [9383](9383-no-fundings-for-towers.md) Towers are sent no fundings
- [9441](9441-a-code-that-needs-no-coverage.md) A code that needs no coverage
- [10200](10200-a-check-that-what-is-saved-fits-the-coins.md) A check that what is saved fits the coins
- [10201](10201-credit-between-relays.md) Credit between relays
- [10203](10203-a-retired-relay-ran-out-of-fees.md) A retired relay ran out of fees
- [10205](10205-payments-that-follow-a-payee.md) Payments that follow a payee
- [10206](10206-two-ways-to-strand-a-covered-payment.md) Two ways to strand a covered payment
- [10502](10502-a-limit-froze-a-wallets-own-money.md) A limit froze a wallet's own money
- [10702](10702-an-abandoned-relay-kept-its-locks.md) An abandoned relay kept its trunk locks
- [11700](11700-a-payees-channel-took-others-cover.md) A payee's channel took others' cover
- [11703](11703-seeds-with-tight-relays.md) Seeds with tight relays
- [12105](12105-a-withdrawal-and-the-cover.md) A withdrawal and the cover

## Replication and storage

- [003](003-relay-as-tables.md) The relay replicates records, not commands (**partly overturned** by [3020](3020-stored-indexes.md))
- [015](015-recovery-by-vote-floor.md) R17 without copying logs outside Raft (**partly overturned** by [2170](2170-two-replicas-as-a-pair.md))
- [016](016-replica-storage.md) One keyspace, one write at a time
- [020](020-chain-outputs-on-disk.md) The chain keeps its outputs on disk
- [034](034-watching-without-state.md) The watch stores only closings, and asks the chain for the rest
- [037](037-a-damaged-tower-disk.md) A damaged store is set aside and read back
- [120](120-takeover-by-datagram.md) Telling idle phones of a takeover
- [121](121-records-on-disk.md) A leader keeps keys, and reads records
- [160](160-admin-interface.md) The admin interface, and finding a payment
- [181](181-changed-tests.md) Changed tests, read by someone else
- [192](192-what-we-assume-of-libraries.md) What the code assumes of its libraries
- [230](230-refilling-a-damaged-replica.md) A damaged replica refills itself, one at a time
- [232](232-remembering-names.md) Names are remembered, and looked up ahead
- [233](233-a-write-behind-a-compaction.md) The hang was in the write, not in the compaction
- [234](234-an-address-for-each-cluster.md) Each cluster and test has a loopback address
- [235](235-finding-old-disks.md) A relay finds out that all its disks are old
- [236](236-abandoning-a-relay.md) The way out for a relay with old disks
- [340](340-a-log-of-our-own.md) A write-ahead log of our own
- [341](341-deltas-by-compression.md) Deltas come from the compressor
- [342](342-saving-the-state.md) Changes wait in memory, and skip fjall's journal
- [351](351-a-quicker-election.md) A quicker election (**partly overturned** by [9131](9131-what-a-lost-site-cost.md))
- [422](422-two-payments-with-one-id.md) Two payments with one id
- [471](471-a-seed-for-each-attempt.md) Each opening attempt has its own revocation seed
- [493](493-a-salvage-with-no-room.md) A salvage that met a full disk dropped its records
- [495](495-a-tower-whose-fsyncs-fail.md) A tower whose fsyncs failed exited after a minute
- [497](497-a-tower-out-of-descriptors.md) A tower took a want of descriptors for a full disk, and then exited
- [501](501-needless-elections-in-tests.md) Elections in the replicas' damage tests
- [502](502-failed-fsync.md) A record that read back and was never written
- [503](503-lost-journal.md) A store without its empty journal
- [504](504-compactions-fall-behind.md) A growing store stopped taking writes
- [505](505-killed-save.md) A kill in a save, and then a power cut
- [506](506-unfinished-store.md) A store whose making was cut short
- [508](508-two-emptied-replicas.md) Two empty replicas followed a third that lagged
- [509](509-sentry-reads-the-log.md) A sentry missed the last revocations
- [510](510-sound-from-an-ended-run.md) A late word that a replica is sound
- [511](511-slow-refill.md) A refill on slow disks deposed leader after leader
- [512](512-torn-block.md) A torn block kept the chain from starting
- [527](527-chain-port.md) One client locked everyone out of the chain, or took its memory
- [570](570-a-list-written-over.md) A failed save wrote over the list of tables
- [571](571-vouched-on-a-full-disk.md) A tower vouched for a record whose fsync had failed
- [572](572-a-stale-sentry.md) A sentry that began in a stall of the chain never learnt more
- [611](611-older-channels-show-old-disks.md) A channel from before 0.5.0 shows old disks up again
- [744](744-empty-witnesses.md) A witness with an empty disk ends no wait
- [780](780-a-leader-that-kept-leading.md) A leader that alone lacked a link kept leading
- [781](781-servers-that-are-far-apart.md) Servers that are far apart
- [856](856-a-refusal-taken-for-damage.md) A refused temporary file was taken for damage
- [880](880-a-gate-for-lists-of-tables.md) A compaction under way wrote over the list of tables
- [881](881-reads-on-a-hung-disk.md) A disk that hung in a save stopped all reads of one key
- [883](883-saves-without-descriptors.md) A save that found no descriptors failed the store
- [885](885-a-failover-after-two-lost-disks.md) A replica that lagged took two lost disks for a failover
- [887](887-a-start-on-a-hung-disk.md) A tower that started on a hung disk never watched
- [890](890-a-changed-list-taken-back.md) A list of tables that had changed was given a new checksum
- [891](891-a-keyspace-that-came-back.md) Two power cuts in a first start left a damaged store
- [893](893-a-refill-with-no-clock.md) A refill in CI that asserts no timing
- [1040](1040-a-receipt-for-each-block.md) The chain dropped blocks whose sector was zeroed
- [1108](1108-a-leave-after-a-failed-write.md) A `leave` that was refused after a failed write was stored
- [1110](1110-a-first-wallets-folders.md) A first wallet's folders were not synced
- [1161](1161-a-leader-with-a-slow-disk.md) A disk just under the limit was worse than a dead one
- [1162](1162-an-unread-log-and-a-hung-leader.md) An unread log hung a leader, which kept the lead
- [1290](1290-an-heir-that-lacked-a-link.md) A slow disk handed over to an heir that lacked a link
- [1291](1291-an-heir-with-a-slow-disk.md) An heir with a slow disk never took over
- [1400](1400-a-slow-heir-kept-out-a-sound-one.md) A slow heir kept out a sound one
- [1401](1401-what-four-fixes-left.md) What four fixes left
- [1442](1442-a-deposit-beside-a-withdrawal.md) A deposit beside a withdrawal with no channel
- [1502](1502-a-refused-close-took-the-wallet-over.md) A refused unchecked close took the wallet over
- [1522](1522-a-snapshot-drowned-in-repeats.md) A snapshot drowned in its repeats
- [1540](1540-a-halted-relay-had-nothing-left.md) A relay that had lost its disks "had nothing left"
- [1605](1605-a-signing-key-and-a-cut-first-up.md) A signing key's folders, and a first `up` that is killed
- [1620](1620-a-second-heir-split-the-vote.md) A second heir split the vote
- [1680](1680-long-power-cut-runs.md) The power-cut rig's long runs, before 0.6.2
- [2040](2040-old-layouts-field-by-field.md) Reading 0.6.2's layouts field by field
- [2170](2170-two-replicas-as-a-pair.md) Two replicas carry on as a pair
- [2171](2171-the-nearer-follower-and-narrow-links.md) Commits through the nearer follower, and refills over narrow links
- [2480](2480-who-leads.md) Who leads
- [2481](2481-detours.md) Detours in place of the lookouts
- [2500](2500-a-chain-of-three-replicas.md) A chain of three replicas
- [2600](2600-a-check-of-the-chains-replicas.md) An independent check of the chain's replicas, leaders and keys
- [2663](2663-receipts-for-ninety-days.md) Receipts for ninety days (**partly overturned** by [9422](9422-receipts-at-full-rate.md))
- [2901](2901-logging-what-is-new.md) Logging what is new
- [3020](3020-stored-indexes.md) A takeover reads only what is under way
- [3090](3090-a-review-of-deltas.md) A review of deltas, and a hand-over that never ended
- [3160](3160-indexing-in-bounded-batches.md) Indexing an older relay in bounded batches
- [4302](4302-nodes-followed-a-chain-that-lacked-their-blocks.md) Nodes followed a chain that lacked their blocks
- [4305](4305-a-linked-disk-was-read-only.md) A linked disk was read-only
- [4306](4306-a-node-could-read-its-neighbours-seeds.md) A node could read its neighbours' seeds
- [4307](4307-the-advice-was-to-empty-two-replicas.md) The advice was to empty two replicas
- [4314](4314-one-wrong-clock-changed-closed-books.md) One wrong clock changed closed books
- [4315](4315-receipts-of-0-6-2-were-on-one-disk.md) Receipts of 0.6.2 were on one disk
- [4323](4323-a-rolling-restart-stopped-a-serving-relay.md) A rolling restart stopped a serving relay
- [4324](4324-the-books-came-from-a-cut-off-follower.md) The books came from a cut-off follower
- [4325](4325-a-delivered-payment-was-unknown-for-a-moment.md) A delivered payment was unknown for a moment
- [4326](4326-old-disks-booked-a-top-up-as-chain-fees.md) Old disks booked a top-up as chain fees
- [4400](4400-a-chain-leader-that-nobody-reaches.md) A chain leader that nobody reaches
- [4409](4409-the-mark-refilling-came-back.md) The mark `refilling` came back
- [4410](4410-a-moved-program-could-not-refill.md) A moved program could not refill
- [4412](4412-a-pair-with-one-old-disk.md) A pair with one old disk never recovered
- [4450](4450-the-brake-wore-off-while-it-was-needed.md) The brake wore off while it was needed
- [4513](4513-a-repeat-refused-though-paid.md) An equal repeat was refused, though its money moved
- [4543](4543-old-stored-addresses-stopped-a-deposit.md) Old stored addresses made every deposit fail until a sync
- [4605](4605-one-panic-stopped-all-three-replicas.md) One panic could stop all three replicas
- [5006](5006-a-narrow-link-held-a-relay-at-one-page.md) A narrow link held a relay at one page
- [5503](5503-an-outage-made-top-ups-stale.md) An outage made top-ups stale
- [6009](6009-the-chain-tells-a-fast-clock-from-a-slow-one.md) The chain tells a fast clock from a slow one
- [6011](6011-a-salvage-that-was-meant-to-hang-did-not.md) A salvage that was meant to hang did not
- [6015](6015-an-empty-disk-let-an-upgrade-pass.md) An empty disk let an upgrade pass
- [6113](6113-a-code-was-refused-and-stored.md) A code was refused, and stored
- [6410](6410-one-witness-vouched-for-old-disks.md) One stale witness vouched for old disks
- [6800](6800-two-live-replicas-that-must-wait.md) Two live replicas that must wait
- [6802](6802-a-deaf-replica-was-marked-early.md) A deaf replica was marked early
- [6803](6803-a-follower-looped-on-snapshots.md) A follower looped on snapshots
- [7103](7103-a-stored-leave-was-refused.md) A stored leave was refused
- [7501](7501-a-new-leader-forgot-a-groups-old-disks.md) A new leader forgot that a group had old disks
- [8001](8001-outages-that-the-product-caused.md) Outages that the product caused
- [8043](8043-a-lost-phone-and-two-lost-disks.md) A lost phone and two lost disks
- [8205](8205-an-operators-second-look.md) An operator's second look at backups, disks and advice
- [8221](8221-a-stopwatch-for-each-payment.md) A stopwatch for each payment
- [9101](9101-a-leaders-tables-and-tweaks.md) A leader's tables and tweaks
- [9131](9131-what-a-lost-site-cost.md) What a lost site cost
- [9160](9160-three-wrong-answers.md) Three wrong answers: a relay that was given up, missing advice, and small groups
- [9162](9162-four-replicas.md) Four replicas on four sites
- [9163](9163-moving-recovering-and-far-leaders.md) Moving a replica, going on from one disk, and far leaders
- [9360](9360-large-values-in-pieces.md) Large values in pieces
- [9420](9420-checking-four-replicas.md) Checking four replicas and the towers' late start
- [9422](9422-receipts-at-full-rate.md) Receipts at full rate
- [9423](9423-four-replicas-on-real-processes.md) Four replicas, far leaders and late towers on real processes
- [9501](9501-servers-ahead-of-crowds.md) Servers ahead of crowds
- [9521](9521-leaders-that-stay-and-go-home.md) Leaders that stay, and go home
- [9630](9630-what-the-0-9-0-archives-hold.md) What the archives of 0.9.0 hold
- [10002](10002-a-number-was-stored-as-another.md) A number was stored as another
- [10005](10005-a-full-disk-stopped-every-look-up.md) A full disk stopped every look-up
- [10101](10101-a-brake-in-place-of-the-door.md) A brake in place of the door
- [10509](10509-a-days-limit-lasted-six-hours.md) A day's limit lasted six hours
- [10603](10603-a-job-stored-other-callers-payments.md) A job stored other callers' payments before their charges
- [11202](11202-pieces-to-every-replica.md) Pieces to every replica
- [11501](11501-who-wins-an-election.md) Who wins an election, and what a new leader costs
- [11603](11603-the-brake-held-new-leaders-down.md) The brake held new leaders down
- [12400](12400-a-recovery-from-an-empty-store.md) `deploy recover` went on from an empty store
- [12502](12502-who-leads-after-a-jam.md) Who leads after a jam

## Links

- [010](010-one-handshake-for-a-group.md) One handshake for a whole replica group
- [011](011-silence-and-closing.md) Silence, crowding and closing
- [055](055-sharing-a-listener.md) Sharing a listener's memory and its owner's time
- [301](301-hellos-in-order.md) A counter in place of the clock
- [310](310-links-that-lose-packets.md) Links that lose real packets
- [311](311-cheap-links-and-datagrams.md) The cheap links, once phones use datagrams
- [315](315-datagrams-not-quic.md) Our own datagrams, not QUIC
- [316](316-a-wide-window-for-merchants.md) A wide window for merchants
- [317](317-bad-networks.md) Networks that fail without a word
- [325](325-a-dial-is-never-replaced.md) A dial is never replaced
- [352](352-whom-a-new-leader-calls.md) Whom a new leader calls first
- [353](353-hellos-wait-in-line.md) Hellos wait in line
- [415](415-a-second-visit.md) An earlier relay got two visits
- [487](487-questions-slowed-the-watch.md) A relay's questions slowed the watch fourteenfold
- [520](520-padded-spend-on-a-slow-link.md) A padded spend blinded a phone on a slow link
- [524](524-second-fade.md) A second short fade ended a connection
- [526](526-server-seats.md) One key, or one overheard hello, kept all other servers out
- [612](612-reports-and-older-wallets.md) A report no longer hides an abandoned relay's other answers
- [681](681-direct-copies-jam-a-narrow-link.md) Direct copies jam a narrow link
- [795](795-old-outcomes-and-outboxes.md) Old outcomes and a long outbox on a narrow link
- [797](797-copies-on-slow-links.md) Copies on slow links
- [799](799-small-segments.md) TCP on a path with a small MTU
- [808](808-slow-seeds-at-full-strictness.md) Slow seeds at full strictness
- [943](943-early-pongs.md) Early pongs rob a slow payee
- [944](944-one-long-dial.md) One long dial makes a fast link slow
- [1041](1041-room-at-the-largest-sources-cost.md) One address could keep all others out of a listener
- [1200](1200-timing-a-link-cost-payments.md) Timing the link cost payments
- [1261](1261-a-hello-that-lost-its-age.md) A hello that lost its age
- [1330](1330-a-slow-dial-taken-for-silence.md) A slow dial was taken for silence
- [1521](1521-a-far-chain-was-dialled-for-every-read.md) A far chain was dialled anew for every read
- [1640](1640-a-long-last-visit.md) A last visit to a relay that was off took 10 s, twice
- [1652](1652-tests-for-a-far-chain.md) Tests for a far chain
- [1661](1661-reads-of-the-tip-queued-behind-a-dial.md) Reads of the tip queued behind a dial
- [1695](1695-a-far-leader-that-does-not-hand-over.md) A far leader that does not hand over
- [2443](2443-a-restore-on-a-narrow-link.md) A restore at 8 kbit/s, traced
- [2560](2560-an-unanswered-hello-fed-the-overload.md) An unanswered hello fed the overload
- [2930](2930-backlogs-at-the-links-rate.md) Backlogs at the link's rate
- [2931](2931-one-loop-and-idle-phones.md) One loop, and idle phones
- [3040](3040-unanswered-phones-sent-more-than-served-ones.md) Unanswered phones sent more than served ones
- [3095](3095-the-backlog-on-packets.md) The backlog on links of packets
- [3161](3161-letting-phones-in-after-a-jam.md) Letting phones in after a jam
- [4405](4405-jitter-kept-the-limit-on.md) Jitter kept the limit on
- [4411](4411-a-path-that-drops-large-packets.md) A path that drops large packets
- [4414](4414-a-moved-payer-heard-late.md) A payer that had moved heard late
- [4525](4525-a-sync-with-no-link.md) `sync` through a daemon succeeded with no link
- [4547](4547-a-sync-that-stays-trusted-a-dead-link.md) A short sync that stays trusted a daemon's dead link
- [5901](5901-an-expected-failure-that-could-pass.md) An expected failure could pass by luck
- [6003](6003-a-direct-claim-jammed-a-narrow-link.md) A direct claim jammed a narrow link
- [9002](9002-a-long-hello-on-a-narrow-link.md) A long hello on a link that has become narrow (**overturned** by [9340](9340-offers-are-risked-once.md))
- [9041](9041-a-long-hello.md) A long hello that nothing waits for (**partly overturned** by [9002](9002-a-long-hello-on-a-narrow-link.md))
- [9133](9133-a-line-at-the-port.md) A line at the port did not drain a jam
- [9341](9341-a-clean-link-needs-no-copies.md) A clean link needs no copies
- [9380](9380-packets-are-not-the-cost.md) Packets are not what the mesh costs
- [9400](9400-a-takeover-that-starts-sooner.md) A takeover that starts sooner
- [9402](9402-a-line-by-waiting-time.md) A line by waiting time did not show a gain
- [9500](9500-what-a-waiting-phone-costs.md) What a waiting phone costs
- [9522](9522-hellos-that-a-start-dropped.md) Hellos that a start dropped
- [9542](9542-a-beat-that-waits-for-commits.md) A beat that waits for commits
- [9581](9581-what-a-phones-datagrams-are.md) What a phone's datagrams are
- [10100](10100-the-jam-on-one-machine.md) The jam on one machine
- [10102](10102-what-waiting-costs.md) What waiting costs
- [11101](11101-servers-datagrams-again.md) Servers' datagrams again
- [11400](11400-a-phones-packets.md) A phone's packets for a wake
- [11401](11401-the-lab-forgot-its-set-up.md) The lab forgot that its set-up's datagrams had passed
- [11402](11402-young-channels-and-the-chain.md) Young channels, the chain, and the jam on real links
- [11503](11503-a-drain-reloaded-every-relay.md) A drain reloaded every relay
- [11601](11601-a-brake-that-held-nobody-back.md) A brake that held nobody back locked phones out
- [11604](11604-one-policy-for-dials.md) One policy for a phone's dials
- [12405](12405-a-sleeper-dialled-a-moved-replica.md) A sleeper went on dialling a replica's old address
- [12500](12500-a-leader-that-callers-could-not-use.md) A leader that callers could not use
- [12504](12504-a-reload-hung-up-on-every-phone.md) A reload hung up on every phone
- [12800](12800-the-simulator-never-repeated-a-lost-hello.md) The simulator never repeated a lost hello
- [12810](12810-how-slow-a-host-may-be-before-payees-dial-towers.md) How slow a host may be before payees dial towers

## Speed and load

- [000](000-baseline.md) The baseline
- [017](017-commit-rounds.md) Pacing rounds, and staggering flushes
- [032](032-steady-state-in-one-minute.md) A steady state in a one-minute script
- [039](039-the-fleet-as-an-instrument.md) Keeping the fleet out of the measurement
- [057](057-power-cuts-on-separate-machines.md) Power cuts on separate machines
- [062](062-one-line-for-new-work.md) One line for new work
- [081](081-several-cores.md) One relay on several cores
- [083](083-the-headline-on-one-machine.md) The headline on one machine
- [122](122-wake-ups.md) Sleeping between beats
- [123](123-failover-runs.md) Faults on real processes, after the speed work
- [130](130-two-million-phones.md) Setting up 2 million phones
- [131](131-headline-on-separate-machines.md) The headline run on separate machines
- [132](132-growth.md) How cost grows
- [140](140-beside-ldk.md) Measuring beside LDK, and what the profile showed
- [172](172-ci-time-again.md) The time that CI takes, again
- [343](343-beats-and-idle-writes.md) Longer beats, and writes that nobody waits for
- [544](544-what-the-fixes-cost.md) What the first fixes of 0.5.0 cost
- [545](545-last-runs-of-0.5.0.md) The last runs before 0.5.0 landed
- [855](855-what-the-new-formats-cost.md) What the fixes of 0.6.0 cost
- [1060](1060-closes-in-an-overload.md) Closes in an overload
- [1160](1160-a-leader-with-a-slow-link-to-the-chain.md) A leader with a slow link to the chain kept leading
- [1250](1250-what-the-fixes-of-0.6.1-cost.md) What the fixes of 0.6.1 cost
- [1260](1260-a-margin-counted-twice.md) A margin counted twice
- [1570](1570-last-runs-of-0.6.1.md) The last runs of 0.6.1
- [1572](1572-runs-before-0.6.2.md) The runs before 0.6.2
- [2320](2320-a-headline-run-cut-short.md) A headline run cut short
- [2482](2482-locks-that-missed-their-batch.md) Locks that missed their batch
- [2680](2680-what-0.7.0-costs.md) What 0.7.0 costs
- [2902](2902-what-is-left-of-a-payments-cost.md) What is left of a payment's cost (**partly overturned** by [9001](9001-mimalloc-and-the-servers-build.md))
- [3000](3000-the-first-full-size-run.md) The first full-size run of 0.7.0
- [3180](3180-a-storm-split-its-own-wakes.md) A storm split its own wakes
- [3200](3200-a-hundred-relays.md) A hundred relays
- [3260](3260-the-runs-on-many-machines.md) The release's runs on many machines
- [4007](4007-what-the-first-fixes-cost.md) What the first fixes since 0.7.0 cost the main job
- [5007](5007-a-broadcast-waited-on-a-forgotten-link.md) A broadcast waited on a forgotten link
- [5013](5013-what-the-second-fixes-cost.md) What the fixes up to 4a3ab5a0 cost the main job
- [8003](8003-the-fixes-beside-0.8.0.md) The fixes of the known losses, timed beside 0.8.0
- [8220](8220-a-tenth-on-four-cores.md) Taps with no coverage, and a tenth of the network on four cores
- [8222](8222-what-the-set-up-waits-for.md) What the full-size set-up waits for
- [9001](9001-mimalloc-and-the-servers-build.md) mimalloc, and the servers' build
- [9003](9003-the-first-gains-beside-0-8-0.md) The first gains, timed beside 0.8.0
- [9103](9103-a-beat-that-follows-the-load.md) A beat that follows the load (**partly overturned** by [9362](9362-a-beat-that-stays-short.md))
- [9361](9361-a-busy-leader-shares-its-work.md) A busy leader shares its work
- [9362](9362-a-beat-that-stays-short.md) A beat that stays short
- [9363](9363-no-fat-lto-with-a-profile.md) No fat LTO with a profile
- [9460](9460-where-the-time-goes-at-full-size.md) Where the time goes at full size
- [9520](9520-what-a-new-leader-is-slow-with.md) What a new leader is slow with
- [9560](9560-the-servers-build-runs-to-its-end.md) The servers' build runs to its end
- [9561](9561-what-sharing-costs.md) What a leader's other threads cost
- [9562](9562-a-flat-profile.md) A flat profile
- [9563](9563-a-payments-cost-beside-0-8-0.md) A payment's cost beside 0.8.0
- [9580](9580-a-large-relay-and-a-lossy-storm.md) A large relay, and a storm that loses packets
- [9660](9660-the-takeover-and-the-brake-at-full-size.md) The takeover and the towers' brake at full size
- [9662](9662-the-final-check.md) The final check of 0.9.0
- [10016](10016-what-the-first-fixes-cost-the-storm.md) What the first fixes cost the storm
- [11000](11000-the-first-fixes-at-full-size.md) The first fixes at full size
- [11002](11002-fewer-packets-at-full-size.md) Fewer packets and a fairer line, at full size
- [11005](11005-what-the-second-fixes-cost-the-storm.md) What the second fixes cost the storm
- [11605](11605-the-overloaded-part-was-no-worse.md) The overloaded part was no worse
- [12000](12000-dockets-and-the-ledger-at-full-size.md) Dockets and the ledger at full size

## Operating

- [068](068-changing-relays.md) Adding and retiring relays in a running cluster
- [161](161-deployments.md) Deployments
- [171](171-pages-rendered-in-rust.md) The dashboard and the report are rendered in Rust
- [185](185-following-the-guides.md) Following the guides from a fresh clone, and a review of the layout
- [195](195-a-fee-in-the-deployment-test.md) A fee in the deployment test
- [206](206-the-estate.md) The estate
- [231](231-an-outdated-plan.md) Hosts keep a sealed copy of the plan
- [258](258-a-relay-that-has-gone.md) A relay that has gone
- [478](478-locks-that-nobody-awaits.md) A host signs few of a guest's locks that no payee waits for
- [533](533-a-group-moved-at-once.md) A whole group moved at once
- [535](535-a-forgotten-host.md) A forgotten host kept its tower
- [536](536-a-failed-step-was-taken.md) A `deploy` step that failed had been taken
- [537](537-stop-left-a-removed-relay.md) `deploy stop --force` left a removed relay running
- [538](538-false-health.md) The dashboard and `status` said that all was well
- [539](539-a-stopped-relay-was-a-problem.md) A payment for a stopped relay was the operator's problem
- [593](593-the-faucet-runs-low.md) `up` never started again once the faucet had run low
- [594](594-stopping-past-a-spare-host.md) `deploy stop --force` and a host with no nodes
- [782](782-one-judgement-of-health.md) `/health` and the alerts did not know what `status` knew
- [1107](1107-an-old-list-of-nodes.md) An old list of nodes was trusted
- [1120](1120-a-sleeper-whose-relays-were-replaced.md) A sleeper whose relays were replaced
- [1233](1233-four-gaps-in-the-operators-tools.md) Four gaps in the operator's tools
- [1300](1300-settings-that-were-dropped.md) Settings that were dropped, and two more gaps in `deploy`
- [1340](1340-what-the-last-fixes-of-deploy-left.md) What the last fixes of `deploy` left
- [1440](1440-a-new-networks-files.md) A new network's files were not synced
- [1650](1650-a-full-group-kept-the-directory-back.md) A full group kept the directory back
- [2140](2140-hosts-are-checked-before-any-is-changed.md) Hosts are checked before any is changed
- [2141](2141-sites.md) Sites
- [2142](2142-small-fixes-for-operators.md) Small fixes for operators
- [2240](2240-testing-pairs-and-deploy.md) Testing pairs and `deploy` on real processes
- [2540](2540-a-wire-that-can-grow.md) A wire that can grow
- [2640](2640-causes-before-symptoms.md) Causes before symptoms
- [2660](2660-changing-a-fee.md) Changing a fee
- [4300](4300-no-host-got-its-secrets.md) No host got its secrets
- [4304](4304-removing-a-relay-stranded-its-coins.md) Removing a relay stranded its coins
- [4308](4308-the-page-was-green-beside-a-lost-quorum.md) The page was green beside a lost quorum
- [4311](4311-a-fee-cut-that-was-taken-back-stayed-honoured.md) A fee cut that was taken back stayed honoured
- [4312](4312-an-outdated-copy-said-that-a-new-key-signs.md) An outdated copy said that a new key signs
- [4316](4316-fetch-refused-a-promised-merge.md) Fetch refused a promised merge
- [4317](4317-a-forced-stop-stopped-nothing-beside-a-dead-host.md) A forced stop stopped nothing beside a dead host
- [4319](4319-a-payee-that-gave-up-counted-as-paid.md) A payee that gave up counted as paid
- [4321](4321-the-dashboards-figures-disagreed-with-the-wallets.md) The dashboard's figures disagreed with the wallets
- [5003](5003-status-blamed-a-sound-chain.md) `status` blamed a sound chain
- [5004](5004-one-upgraded-host-stopped-a-relay.md) One upgraded host stopped a relay
- [5008](5008-status-stayed-red-until-a-sleeper-woke.md) `status` stayed red until a sleeper woke
- [5303](5303-a-host-refused-the-cap-it-had-asked-for.md) A host refused the cap that it had asked for
- [6401](6401-saved-past-its-expiry.md) A payment was shown as saved past its expiry
- [6411](6411-a-sleeper-and-the-directory.md) A sleeper found no directory, or took a forged one
- [6430](6430-four-false-greens.md) Four things that the operator was not told
- [6451](6451-a-drain-could-not-be-called-off.md) A drain could not be called off
- [6452](6452-payees-waited-for-the-chain.md) Payees waited for the chain after any change of the directory
- [7503](7503-two-groups-with-one-number.md) Two copies of a plan added the same group
- [8002](8002-signs-that-were-seen.md) `status` and the dashboard say only what they have seen
- [9000](9000-code-for-old-programs.md) The code that only served old programs
- [9161](9161-a-directory-that-changes-live.md) A directory that changes while the nodes run
- [9421](9421-where-new-phones-go.md) Where new phones go, and a payer that never left
- [10800](10800-tests-of-the-open-bugs.md) Tests of the bugs that stay open
- [11500](11500-a-slow-host-and-the-chain.md) A slow host and the chain
- [11502](11502-towers-sat-on-three-sets-of-hosts.md) Towers sat on three sets of hosts
- [12003](12003-the-status-said-what-it-had-not-seen.md) The status said what it had not seen
- [12402](12402-one-loop-reconciles-a-deployment.md) One loop makes what runs what is planned
- [12403](12403-a-rotation-cut-a-relay-off.md) `rotate` could leave a relay that served nobody
- [12404](12404-one-line-of-directories.md) One line of directories
- [12406](12406-a-tunnel-hung-deploy.md) A tunnel hung `deploy`

## Upgrades and formats

- [170](170-fixtures-of-a-release.md) Fixtures of a release
- [708](708-a-claim-record-written-anew.md) A claim record that was written anew was denied
- [830](830-an-heir-of-another-network.md) An heir of another network
- [924](924-limits-that-no-format-ends.md) Five limits that were checked for a change of format (**partly overturned** by [2000](2000-one-long-claim-window.md))
- [1111](1111-a-headline-and-an-upgrade.md) A headline on a crowded machine, and a rolling upgrade
- [1292](1292-a-failed-nodes-last-line.md) A failed node's last line was lost
- [4005](4005-books-held-in-the-future.md) A day that a fast clock had opened held the books in the future
- [4006](4006-a-restart-shared-no-old-receipts.md) A rolling upgrade shared no old receipts
- [4301](4301-the-upgrade-was-refused-over-a-setting-that-nobody-made.md) The upgrade was refused over a setting that nobody made
- [4303](4303-a-second-upgrade-rolled-the-chain-back.md) A second upgrade rolled the chain back
- [4322](4322-a-reboot-in-mid-upgrade-left-the-chain-running-alone.md) A reboot in mid-upgrade left the chain running alone
- [5204](5204-an-upgrade-brought-no-doubts.md) An upgrade brought no doubts, and an old estate no deposits
- [6013](6013-what-the-fixes-of-thefts-cost.md) What the fixes of thefts and formats cost
- [6450](6450-a-refused-upgrade-left-the-network-down.md) A refused upgrade left the network down
- [7502](7502-after-a-refused-upgrade.md) After a refused upgrade, a drain stayed and the chain looked down
- [8010](8010-named-layouts-and-one-wire-break.md) Named layouts, and one break of the wire
- [9633](9633-the-upgrade-from-0-8-0-by-its-steps.md) The upgrade from 0.8.0, by its steps
- [12103](12103-the-credit-in-a-rolling-upgrade.md) The credit in a rolling upgrade

## Checks and reviews

- [031](031-what-the-audit-excuses.md) What the audit excuses, and what it costs
- [045](045-simulator-design.md) The simulator: stand-ins, and what excuses a failure
- [054](054-fuzzing.md) Fuzzing with real nodes and generated messages
- [071](071-a-second-checker.md) A second checker
- [180](180-what-a-record-can-show.md) What a record can show
- [182](182-checked-runs.md) Checked runs, second round
- [245](245-what-fuzzing-covers.md) What fuzzing covers
- [255](255-review-of-changed-checks.md) A review of every check that 0.3.0 changed
- [330](330-review-of-checks-for-slow-links-and-drafts.md) A review of changed checks
- [400](400-one-hash-in-two-locks.md) One hash in two claim locks
- [472](472-debts-on-a-closed-trunk.md) A debt is judged by the published state
- [614](614-review-of-the-trunk-fixes.md) An independent review of journals 470 to 478
- [623](623-pending-though-declined.md) Pending, though the lock would be declined
- [627](627-an-independent-review-of-claims.md) An independent review of the claim and signing fixes (400 to 416)
- [633](633-checks-that-judged-the-wrong-handset.md) Two checks judged the wrong handset
- [660](660-a-second-independent-review.md) An independent review of the reviews' own fixes
- [675](675-review-of-leaving-and-dead-relays.md) An independent review of the fixes in 670 to 674, and of the checks in 633
- [707](707-a-small-locks-child.md) A small lock was shown with no child
- [711](711-review-of-claims-signed-whole.md) An independent review of claims that are signed whole (700 to 703)
- [713](713-second-review-of-claims-and-trunks.md) A review of the reviews' fixes (704 to 711, 746 to 750)
- [760](760-a-relay-that-signs.md) A relay that signs
- [784](784-review-of-the-checkers-excuses.md) Review of the checkers' excuses
- [800](800-review-of-the-work-on-poor-links.md) Review of the work on poor links
- [842](842-review-of-the-wallets-fixes.md) Review of the wallet's fixes
- [854](854-two-faults-of-the-simulator.md) Two faults of the simulator
- [886](886-the-transports-suspicions.md) The transport review's suspicions
- [888](888-review-of-the-storage-fixes.md) Review of the storage fixes
- [896](896-second-review-of-the-wallet.md) A review of the wallet's last fixes
- [942](942-review-of-a-reveal-counts-the-link.md) Review of 940
- [952](952-review-of-the-last-fixes.md) Review of the last fixes
- [960](960-review-of-the-changed-tests.md) Review of the tests and checkers that changed since 0.5.0
- [982](982-review-of-the-last-unreviewed-fixes.md) A review of 712, 714, 856, 907, 950, 951, 980 and 981
- [1022](1022-a-late-childs-fee.md) A late child's fee
- [1062](1062-two-faults-of-the-lab.md) A cheat with a live state, and a sleeper that woke
- [1082](1082-two-false-alarms.md) Two false alarms
- [1180](1180-review-of-reveals-and-cheats.md) Review of the fixes against cheats
- [1262](1262-two-weakened-checks.md) Two weakened checks
- [1445](1445-leads-on-the-wallet.md) The testers' other leads on the wallet
- [1460](1460-review-of-the-checkers-rules.md) A review of four rules of the checkers
- [1603](1603-a-leave-that-kept-its-new-channel.md) A `leave` in mid-move from an abandoned relay waited out its time
- [1999](1999-index-of-the-fixes-up-to-0.6.2.md) Index of the fixes up to 0.6.2
- [3070](3070-the-new-storage-under-test.md) The servers' new storage and transport under test
- [3100](3100-flaky-tests-and-library-hangs.md) Flaky tests, and three hangs in the library
- [4309](4309-stated-effects-were-untrue-of-the-whole-network.md) Stated effects were untrue of the whole network
- [4808](4808-payments-together-needed-too-much-room.md) Payments together needed too much room
- [5409](5409-each-kind-of-call-judged-its-own-repeats.md) Each kind of call judged its own repeats
- [5800](5800-the-promise-check-excused-too-much.md) The promise check excused too much
- [5802](5802-the-audit-passed-known-shortfalls.md) The audit passed known shortfalls
- [6005](6005-a-failover-jammed-narrow-links.md) A failover jammed narrow links
- [6008](6008-the-fuzzer-stopped-at-an-empty-field.md) The fuzzer stopped at an empty field
- [6703](6703-stricter-judges.md) Stricter judges
- [9635](9635-one-audit-and-one-judge.md) One audit and one judge

## Code and docs

- [044](044-ci-time.md) The time that CI takes
- [853](853-the-checker-failed-sound-runs.md) `tallyfern-check` failed sound runs
- [1480](1480-an-audit-of-the-manual.md) An audit of the manual
- [2201](2201-a-crate-for-the-simulated-chain.md) A crate for the simulated chain
- [2400](2400-the-relay-in-parts.md) The relay in parts
- [2580](2580-the-wallet-in-parts.md) The wallet in parts
- [9600](9600-a-manual-by-its-readers.md) A manual by its readers
