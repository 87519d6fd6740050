# A long backlog dropped history (CONN-15)

An independent test of the daemon restored 5,400 of 10,000 delivered wages as *elsewhere*.
Past 8,192 unwritten entries the writer dropped finished lines. It now drops none (4100), so the account grows while towers are away.
Test: `no_line_is_dropped_however_many_wait_for_a_page`.
