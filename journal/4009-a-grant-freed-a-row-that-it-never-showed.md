# A batch's grant freed a row that it never showed

A test of the restore's fixes allowed a row of 100, and then paid a row of 90,000 to the same payee, which the lost wallet had paid already.
The grant named only the row's id, which leaves the amount out. It now has the amount too.
The test is `rows_that_the_towers_have_lost_are_unknown_and_only_their_own_grant_frees_them`.
