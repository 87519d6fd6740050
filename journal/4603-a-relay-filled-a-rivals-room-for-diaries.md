# A relay filled a rival's room for diaries

L2. A review of the design found it by reading. With any ticket of a rival's, a relay took all of that rival's room, and so stopped its openings.

**Cause.** Half of the room is kept for pages that a relay calls earned, and a tower believed any relay. Two more ways led past that half: adding earlier pages to a diary that is filed under the rival, and moving a large diary there with one small page.

**Fix.** A page is earned only if the relay whose room it takes says so. Any other page must find that room under half full, counting what moves with it.

**Left.** Strangers and rivals can still fill the unearned half, and a tower's copies are not checked in this way (K85, K95).

**Tests.** The three with `a_rivals` in their names, in `crates/tower/tests/rules/diaries.rs`. An older test moved a diary on the word of the wrong relay, and now does it on the right one's.
