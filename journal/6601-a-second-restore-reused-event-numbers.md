# A second restore reused event numbers

An independent test of restores found it (t3-record-5). Until the chain answers, a restore has the generation of the restore before it. The events of the diary were numbered from that height, so a consumer passed over them.

The era of such events now has an unknown height, which the first event after the generation fills in. The office takes none of them in until then, and `events --ack` keeps them for it.

Test: `a_second_restore_that_reads_its_diary_before_the_chain_uses_no_event_number_again`.
