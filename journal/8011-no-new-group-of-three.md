# No new group of three towers

## The problem

In a group of three, a relay and one tower steal a claim while a second tower is down. That was the default of `up`, of the lab, and of `deploy` on three sites.
A group of four with the feature `witnesses` off was as weak. But a claim takes three towers of four, so on three sites a group of four stops with the site that has two.

## The options

With three sites, and one of them lost for 55 s:

| Towers | Missed payments; longest wait | Servers' CPU for a payment, with no fault |
| --- | --- | --- |
| Three | 0; 0.4 s | 6.2 ms |
| One group of four | 94; 57 s | 6.6 ms |
| Two groups of four, doubled in different sites | 0; 1.5 s | |
| Five | 0; 4.1 s | 7.3 ms |

Five everywhere is simplest, and costs most. Fours work only because a phone spills to its second group.

## The rule

No phone's first two groups may stop with the same site. `deploy/src/spread.rs` holds that rule, and a group gets a fifth tower only where four would break it.

"The doubled site rotates" is not enough by itself. The first groups form a ring, in which each one's phones spill to the next.
With 4, 7 or 10 groups, plain rotation gives the last and the first the same site. An added group takes a random place in each phone's order, so it can be paired with any other.
Retiring a group of the ring pairs the rest at random too. So `add-group` and `add-tower` add a fifth tower when needed, and `retire-group` and `move-tower` refuse and name the group that needs one.

Groups of five had a bug of their own. A tower gave up waiting for a witness unless *two* other mates had missed the record. That meant "all others" only in a group of four.
With five, two holders that came back late each heard two such mates, showed each other nothing, and the payment was lost. The bound is now the group's size less two.

## What a lost site costs

On real processes, each of three sites was stopped in turn, with a lone group of five and with four groups of four. Every phone paid and collected each time.

`scenario site-lost --scale 0.01` pauses the site instead, so nothing tells a phone that its first group is gone. Two groups of three and two of four ran side by side, once, at a load average of 170.
Neither missed a payment. The longest wait as a site was lost was 3.0 s with three, and 5.8 s with four. Both missed the scenario's other limit of 3 s, so the load spoils these figures, and an idle machine must settle them.

## What stays

`up` and scripts still make smaller groups when they are given 1 to 3, 6, 7 or 11 towers, as many tests and published scripts do. They run on one machine or hold no money, and `status` does not fail for `up`.

On three sites a colluding tower can still steal while the site with two of its mates is down. `init` says so.

The tests that deployed three towers now deploy the default. `a_network_gets_groups_of_three_only_on_three_sites` went with what it tested.
`no_command_gives_a_site_two_of_a_family` now allows a second tower once every site has one, and `no_site_takes_both_groups_of_any_phone_with_it` guards the promise behind it.
