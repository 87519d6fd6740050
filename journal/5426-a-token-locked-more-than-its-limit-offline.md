# With no coverage, a token locked more than its limit

An independent test of the clients found it. A purse that was yet to be locked counted in place of the bound notes that it replaced, though those stay locked. It now counts beside them.
Test: `a_purse_that_is_yet_to_be_locked_counts_beside_the_one_that_it_replaces`.
