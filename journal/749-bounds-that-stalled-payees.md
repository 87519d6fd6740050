# Three bounds that stalled honest phones

Bugs: faults of [815](815-the-loss-meter.md), [817](817-a-relays-quota-and-strangers.md) and [819](819-room-that-a-relay-cannot-make.md)

| How it showed | Cause | Fix | Tests |
| --- | --- | --- | --- |
| Past the loss bound, a merchant's fourth sale waited for a day. Three false letters did the same to any payee | Top-ups were taken to double, but their extra is at most 1/32 of the funds | A fourth splice needs 20,000 waiting, and each further one twice as much | `each_of_six_sales`, `do_not_use_up_a_payees_top_ups` |
| After 600 wakes with deaf towers, a relay carried no more of a phone's records | Ignored tries used the channel's share, and only new states added to it | It grows back by 64 bytes a second, up to its first size | `have_long_ignored_it` |
| A peer's false letter had a true payment over `max_room` refunded | All such letters counted against the room | Only the same relay's do | `does_not_get_a_payment_over_the_largest_room` |

**Costs.** Past the bound, a stranger with letters gets a splice for each doubling up to the funds: 15 a day at 60,000,000, where it had 3. One that stays awake can store 5.5 MB more a day for each channel.

**Left.** A merchant whose sales are all of one size still runs out of doublings, and its sales then wait until enough have gathered (`each_of_ten_sales`).
Free tickets can shut the direct route to funded channels (`cannot_shut_the_direct_route`). A credit for records that the relay has carried would multiply what a funded stranger can store.
