# Places counted two slots where a child takes a third

Bug: new, in [700](700-claims-signed-whole.md)

A relay took all its places with a window of 29, filled blocks with their commitments, and flooded at 100. Some claims missed their window.
With the older record, whose coin took no slot, none did.

**Fix.** The room for places is also at most what the window holds at three slots a lock, with one block for finality.

The first trial lost nothing, even at twice the places. Its commitments were forced, and those take no slot.

**Test.** `as_many_claims_as_have_places_are_paid_in_a_flood_that_gives_each_a_child`.

**Cost.** Fewer places for windows of 8 to 29, by up to 28%. Those of up to 7 are as before.

**Left.** Longer windows have no places. In such a flood one relay overfills them with about 19,000 stalled claims, by the same sum.
