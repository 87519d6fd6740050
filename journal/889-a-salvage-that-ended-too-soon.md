# A salvage ended without records that could be read

Bug: new, in the review of [882](882-reading-without-fjall.md)

Each time the folder became `salvaged-N`, which the operator may delete.

| Cause | Fix | Test |
| --- | --- | --- |
| `open_damaged` passed over every error of the log, a want of descriptors too. A tower that only watched lacked those records as well | Only damage is passed over | `a_log_that_the_system_refuses_to_open` |
| One lost or unreadable file of the log cost the other's records | What can be read of both is replayed before the damage is reported | `a_spoiled_file_of_the_log_costs_no_record` |
| If the system refused fjall, a store from before 0.4.0 was salvaged without its journal | It stays `damaged-N` until the tower next opens its store | `an_older_releases_journal_is_not_left_out` |

A changed first sector of the idle file was a wrong guess: it does no harm.
Cost: in the third case nothing is looked up in that folder meanwhile, as before 882, and the tower does not count as salvaging.
