# An old wallet's cancellation at a new relay

Bug: a tester of mixed releases; a regression of [1201](1201-a-cancellation-that-was-not-guessed.md)

**How it showed.** Of 27 slow 0.6.0 payees that woke in mid-claim near the cutoff with an outcome waiting, 24 lost their channel at a new relay, and none at an old one.

**Cause.** The relay kept outcomes off a cancellation, and 0.6.0 guesses them. The update took a round trip more, and the deadline passed.

**Fix.** Outcomes follow the phone's guess, as in any other update: those that it names, or all if there is none. 0.6.0 makes none when it expects its last hold to end. Claims, offers and repayments still wait.

**Test.** `a_slow_payee_with_an_outcome_cancels_with_no_close_though_it_guesses_as_0_6_0_does` has the case with no guess. `a_slow_payee_whose_guess_names_an_outcome` has the other. On real processes of both releases, none of the 27 closes, in any pair.

**Cost.** None, and no format. With an offer waiting, 15 of 27 such 0.6.0 wallets close, at a relay of either release. That is 1201's bug, and the wallet's upgrade ends it.
