# The journal

Each file records a design decision or a bug, with the options that were tried and what they measured. An entry tells what was true when it was written.
The [manual](../docs/README.md) tells what is true now. These are the key decisions.

## Channels and payments

- Only a channel's host starts an update, and its proposal is binding ([001](001-host-led-updates.md)). **Partly overturned:** the host may withdraw a draft that nobody has signed ([300](300-three-exchanges.md)).
- Towers unlock the payee's reveal, which saves a round trip ([002](002-five-round-trips.md)).
- Relays lock payments before the payee asks for them ([300](300-three-exchanges.md)). **Overturned** by [440](440-no-locks-in-advance.md), as payees were paid past the cutoff.
- Openings and splices share one protocol, in which the guest signs last ([004](004-guest-signs-last.md)).
- A payer finds a payee that has moved without naming it ([006](006-forwarding-buckets.md)), and held payments follow that payee ([110](110-payments-that-follow-their-payee.md)).
- Towers ration short claim windows ([216](216-places-for-short-claims.md), [924](924-limits-that-no-format-ends.md)). **Overturned:** every claim has one window of 900 blocks, and the cutoff is 1,200 blocks before the expiry ([2000](2000-one-long-claim-window.md)).
- A payee never claims alone, so it may fall silent at any moment ([2021](2021-claiming-alone-is-deleted.md)).
- A relay gives room ahead of need ([328](328-room-ahead-of-need.md)), and meters what strangers cost it ([815](815-the-loss-meter.md)).

## On chain

- An output that one signature spends is P2WSH, which is far cheaper to build than Taproot ([025](025-p2wsh-outputs.md)).
- Splits prepay their fee ([026](026-reserve-and-splits.md)), and a penalty needs no old state ([027](027-penalties-without-old-states.md)).
- Penalties ignore the going rate at first, so that they do not outbid each other ([028](028-bidding.md)).
- Claims ([700](700-claims-signed-whole.md)) and penalties ([722](722-penalties-signed-whole.md)) are signed whole, and have late rungs that pay a flood's fee ([2460](2460-late-rungs.md)).
- The simulated chain keeps what it has replaced ([515](515-replacement-cycling.md)) or refused ([640](640-refused-offers-compete.md)), unlike Bitcoin.
- After a close, a relay waives the holds that it has refunded ([2091](2091-refunds-after-a-close.md)).

## Towers

- Towers watch outputs and not their own transactions ([034](034-watching-without-state.md)), and copy records by comparing summaries ([035](035-copying-by-summaries.md)).
- A record proves its writer, so towers need not trust each other ([210](210-stamped-records.md)).
- One tower can open a claim record ([920](920-a-colluding-tower-again.md)). **Overturned:** it takes two ([2020](2020-a-claim-record-takes-two-towers.md)).
- Groups can be added and retired ([334](334-adding-and-retiring-groups.md)). A retiring tower seals its store before its heirs finish ([2440](2440-a-retiring-tower-seals-its-store.md)).
- A tower's tables grow with it ([2961](2961-a-large-tower.md)), and renewing channels bounds its size ([2962](2962-renewing-channels.md)).

## Wallets

- A lost phone is restored from its relay's records ([005](005-backup-from-the-relays-records.md)). **Partly overturned:** it first reads a sealed diary at the towers ([2070](2070-a-diary-at-the-towers.md)).
- A used id never leaves the diary ([2420](2420-ids-that-outlive-their-pages.md)). A wallet shows a delivery ([2421](2421-write-then-show.md)), and a relay forgets it ([3080](3080-a-relay-forgot-a-delivery-too-soon.md)), only once the diary has it. The diary also has what each line was worth before, so that a restore keeps past statements ([3120](3120-five-finds-of-the-promise-check.md)).
- Only one file can write a channel ([200](200-one-writer.md)). A keystore ([205](205-the-keystore.md)) and a tally of its rows ([2111](2111-a-file-that-proves-itself.md)) show that a file is old.
- A restored wallet summons a silent relay, and takes an exit that was signed at the funding ([2090](2090-a-bell-a-summons-and-an-exit.md)).
- A wallet guesses whether an order is a repeat ([287](287-the-last-microseconds-of-a-command.md)). **Overturned:** it never guesses ([2112](2112-never-guess-a-repeat.md)).
- A business keeps a wallet online behind HTTP ([2520](2520-a-daemon-for-businesses.md)). An app gets async calls, typed causes and a log ([2700](2700-a-library-that-an-app-can-ship.md)).

## Trade

- A relay's ticket promises a saved payment ([2800](2800-a-ticket.md)), and only an unsaved one can be cancelled ([2801](2801-cancelling.md)).
- A wallet makes statements, and a sealed backup of its history ([2802](2802-statements-and-the-backup.md)).
- The payee sees to it that an order is paid once ([2820](2820-orders.md)), and can refund it ([2822](2822-refunds.md)). The operator certifies names ([2821](2821-names.md)).
- Notes are spent whole, as a relay could steal the change ([2840](2840-notes-for-a-sale-with-no-coverage.md)).

## Replication and storage

- A relay replicates its changed records, not its inputs ([003](003-relay-as-tables.md)), and logs only what is new in them ([2901](2901-logging-what-is-new.md)).
- A restarted replica never trusts its disk, and needs both others ([015](015-recovery-by-vote-floor.md)). **Partly overturned:** two replicas can carry on as a pair ([2170](2170-two-replicas-as-a-pair.md)).
- A relay asks witnesses whether all its disks are old ([235](235-finding-old-disks.md)).
- Stores have a write-ahead log of their own ([340](340-a-log-of-our-own.md)).
- One policy chooses a relay's leader ([2480](2480-who-leads.md)), and followers carry its traffic round bad links ([2481](2481-detours.md)). **Partly overturned:** indexes are now stored, so a new leader reads only what is under way ([3020](3020-stored-indexes.md)).
- The chain has three replicas ([2500](2500-a-chain-of-three-replicas.md)).

## Links and load

- A phone dials all three replicas with one handshake ([010](010-one-handshake-for-a-group.md)), by the project's own datagrams and not QUIC ([315](315-datagrams-not-quic.md)).
- The wire grows by optional features ([2540](2540-a-wire-that-can-grow.md)).
- A busy relay answers each hello at once ([2560](2560-an-unanswered-hello-fed-the-overload.md)), and phones that get no answer back off ([3040](3040-unanswered-phones-sent-more-than-served-ones.md)). After a jam it lets them in slowly ([3161](3161-letting-phones-in-after-a-jam.md)).
- An older relay is indexed in bounded batches ([3160](3160-indexing-in-bounded-batches.md)).
- A backlog goes at the rate that its link is measured to carry ([2870](2870-flights-of-letters.md), [2930](2930-backlogs-at-the-links-rate.md)). [3095](3095-the-backlog-on-packets.md) corrects the figures.
- One loop serves all phones, and answers the idle ones itself ([2931](2931-one-loop-and-idle-phones.md)). [2902](2902-what-is-left-of-a-payments-cost.md) says where the rest of the CPU goes.
- At full size, a machine runs out of packets before it runs out of cores ([3000](3000-the-first-full-size-run.md)). Servers mostly wait ([9460](9460-where-the-time-goes-at-full-size.md)), and phones that turn to the chain can keep it down ([9461](9461-three-round-trips-at-full-size.md)).
- A large mesh tries few detours at once and keeps its links quiet, and a later directory follows the payments ([3200](3200-a-hundred-relays.md)).

## Operating

- `deploy` checks every host before it changes any ([2140](2140-hosts-are-checked-before-any-is-changed.md)), and gives no site two nodes of a relay or a group ([2141](2141-sites.md)).
- The directory replaces keys ([2541](2541-replacing-keys.md)) and orders withdrawals ([2662](2662-withdrawing-once.md)). A relay keeps replicated books ([2661](2661-books-that-reconcile.md)).
- `status` and the dashboard show causes before symptoms ([2640](2640-causes-before-symptoms.md)).

## Code and tests

- The relay ([2400](2400-the-relay-in-parts.md)) and the wallet ([2580](2580-the-wallet-in-parts.md)) are made of parts that own their state, and a table says what each handler may change.
- Older data is read field by field, with no frozen copies of its types ([2040](2040-old-layouts-field-by-field.md)).
- A simulator runs the real logic from one seed ([045](045-simulator-design.md)), and a second checker shares no code with the audit ([071](071-a-second-checker.md)).

## Rules that ended families of bugs

- A relay forgets only what towers have ([4100](4100-a-relay-forgets-only-what-towers-have.md)), and a restore that cannot prove an id free refuses it ([4200](4200-doubts-after-a-restore.md)).
- One join merges a restore's transfers ([4700](4700-one-join-for-transfers.md)).
- A debt follows the wallet to its next channel ([4406](4406-a-debt-follows-the-wallet.md)).
- One plan moves a relay's money ([4800](4800-one-plan-for-a-relays-money.md)).
- One join merges a restore's payments ([5100](5100-one-join-for-payments.md)), and the chain ends its open transfers ([5600](5600-the-chain-ends-a-lost-phones-transfers.md)).
- Money that may go back stays with the wallet ([5200](5200-money-that-may-go-back-stays.md)).
- A relay saves only what it can cover ([5300](5300-one-cover-for-all-that-is-saved.md)).
- A claim is shown only once two honest towers have it ([5700](5700-a-colluder-and-a-dead-tower.md)).
- A funded channel has room of its own at its towers ([6200](6200-room-that-only-one-phone-can-use.md)).
- What was called impossible, reviewed ([6900](6900-a-review-of-what-was-called-impossible.md)).
- A tower's salvage trusts only checksums ([4001](4001-damage-costs-only-what-it-touches.md)).

## All entries

[The index](index.md) lists them by subject. When you overturn an entry, put a line under its title that begins with `**Overturned** by` or `**Partly overturned** by`, and links to yours.

| Numbers | Entries |
| --- | --- |
| 0 to 399 | The design, from the baseline ([000](000-baseline.md)) to 0.4.0 |
| 400 to 1998 | Fixes: from 400 for 0.5.0, from 700 for 0.6.0, from 1000 for 0.6.1, and from 1400 for 0.6.2. [1999](1999-index-of-the-fixes-up-to-0.6.2.md) is their index |
| 2000 to 3999 | 0.7.0 |
| 4000 to 7999 | 0.8.0 |
| From 8000 | 0.9.0 |
