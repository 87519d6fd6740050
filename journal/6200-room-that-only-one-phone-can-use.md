# Room that only one phone can use

A tower had one quota for each relay. Whoever filled it stopped all of that relay's phones (6201 to 6204).

## The rule

The quotas stay as they were, and anybody may fill them. Two kinds of room stand beyond them, in `tower/src/archive/room.rs`:

- A **reserve** for each relay, which takes only what that relay calls earned on its own link. Each relay has an even share, so a rival cannot take it.
- A **grant** of 64 KiB for each funded channel, and one for its diary. Only an upload that proves its phone draws on it, by any route.

The change only adds room, so nothing that 0.7.0 stored or took is refused. It needs no feature bit and no new wallet: a tower of 0.7.0 skips the
wrapped grant, and a relay of 0.7.0 gets the reserve without knowing of it.

## Options

Only the last was built. The others were weighed on paper.

- **Signed grants with sizes, which phones and copies carry, and an eighth of the quota for all else.** A sleeping phone's old shelf has no grant, and cannot be
  told from a mate's junk. So a tower with a new disk must refuse acknowledged records, or take the junk. It also needs new wallets. A relay's link is
  authenticated already, so a signature adds nothing once copies draw on no grant.
- **Refusing openings when the grants run out.** A network with small disks would turn away phones that it serves today. Here a channel with no grant works as before.
- **Seniority by the height at which a phone joined,** so that a splice keeps its grant. Strangers get round it with half as many channels again. The relay
  notes instead that two towers have kept a grant, and a splice inherits that note. A quarter of the grants is kept for such channels.
- **Renewing a channel whose grant is half used.** A splice waits for the diary, whose grant runs out at about the same time. So it gains nothing.
- **Room on top of the quotas, with the books at each tower.** Chosen.

## What it does not give

A grant is finite. With the quotas and the reserve full, a channel made 74 more single payments in one group of the simulator. A typical wallet's diary takes
about 900 KB in its 180 days, and the disks of `docs/towers.md` cannot set that aside for every wallet that strangers can open. An unbounded promise needs a
splice that does not wait for the whole diary, and then the renewal above. `an_older_channel_pays_for_ever` is the open test.

Junk that a tower has had its mates copy never goes. More junk takes what the relay frees within its quota. The relay keeps the rest, and its reserve.

Strangers with enough funded channels take all the grants for new phones. Those who fill the diaries' reserve stop openings, as a grant comes only with the funding.

## Cost

At worst a tower stores 1.81 times `max_disk_mib`, where it stored 1.25 times. Copies and salvage stay within the quotas, so records beyond them are only
at the towers that took them from the phone, until the quotas are raised.

A relay sends up to 16 messages of 22 or 54 bytes for each active channel, once an hour and once for each new link. They ride on other frames. Its record of a channel
has one more byte, and is written once more in a phone's life. An upload within the quotas reads no grant. A channel's second group learns its tag and relay.
