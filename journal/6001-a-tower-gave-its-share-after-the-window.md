# A tower gave its share after the window

**Found by** the work on journal 5981. The only honest holder of a claim record came back after the window, while another honest tower was down.
It found no witness, waited a minute, and gave the colluder its share. Nobody could claim any more, so the share served only a theft.

**Fix.** The wait for a witness ends only while a claim can still be mined in time.

**Test.** `a_tower_that_returns_after_the_window_as_another_stops_shows_the_colluder_nothing`, which was an expected failure.

**Left.** The same three faults, with a return in the last third of the window. The tower then sees one holder, one refusal and one silence.
Either the holder colludes, and the share robs the payee. Or the holder is honest and was late too, the relay has the preimage, and keeping the share robs the payee.
Both take a colluder and two stopped towers, and the tower's view is the same in both. A later limit for offers only moves that stretch of the window.
