# `cancel` by a note's own id came "too late"

An independent test of the wallet found W9: the id in the history's last line is a smaller note's, and `Purses::sale` knew only the largest one's. The sale was then paid.
Any of its notes now names a sale. `Phone::cancel` says that such a sale can be withheld. Test: `a_sale_that_was_refused_is_paid_with_coverage_only_once`.
