# A sync gave up in mid-collection

The script of test-record-2 showed it. At 8 kbit/s a call to the chain timed out behind 46 letters. The command took that for a lack of coverage, and ended with nothing claimed.
It now goes on while its relay's session has letters or unfinished claims, up to `--wait`. Test: `a_sync_that_is_collecting_goes_on_though_its_calls_to_the_chain_fail`.
