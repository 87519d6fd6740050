# Payees waited for the chain after any change of the directory

An independent test found it (c3-servers-1), as a regression of 6411. After a group's retirement and one host's death, payees at a round trip of 3 s waited over 30 s.
With a silent chain, `sync` failed though the payee was paid.

**Cause.** A phone held back each later directory until the chain had said who signs now.

**Fix.** That wait is undone, so K94 is open again. A phone still asks the chain when no relay or tower answers.

| Weighed on paper | Why not |
| --- | --- |
| Wait only if the directory has a new signer | The thief signs with the key that the sleeper knows. |
| Take it at once, and let the chain correct it | The forged directory names the chain, and can add a relay that no later one may drop. |
| Ask the chain at every wake | Every phone would call the chain each hour, and a silent chain would still be waited for. |

The wait followed ordinary changes and faults. The theft takes a stolen key and a server, and the wait did not stop it if the chain was a few round trips late.

**Tests.** `a_silent_chain_does_not_keep_a_later_directory_from_a_short_wake` now has a wake of 0.9 s. `the_thief_of_a_replaced_authority_does_not_mislead_a_phone_that_has_slept_since` is an expected failure.
