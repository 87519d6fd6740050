# A test that met a tower's change-over

Bug: a test that failed now and then

`a_tower_whose_store_is_slow_to_open_takes_uploads_once_it_has` failed once in four runs of its suite on a busy machine, with "the link stays up". A tower closes its
links once, when its store has opened. The test redials for that, but its helper first asked a question on each new link, and took a close in that moment for a fault.

The test now dials without that question. It demands the same: an upload is taken, and a breach is punished. It passed 44 runs at once.
