# A salvage that met a full disk dropped its records

Bug: storage 2

`Full` was ignored, and the folder was renamed once its last page had been sent. Now a page waits while the disk is low or has failed, a quota's refusal has all
read again an hour later, and the folder is renamed only when all is durable. A want of descriptors is no longer skipped as damage.

Waiting alone would lose no record and still miss the breach. So until the end, the tower looks breaches up in the damaged stores too.

Tests: `a_salvage_that_found_no_room_is_made_again`, `a_salvage_that_a_quota_cut_short_is_made_again`.
Cost: damaged stores stay open meanwhile, each with its cache. `Input::Salvaged` became `Tower::salvage`.
