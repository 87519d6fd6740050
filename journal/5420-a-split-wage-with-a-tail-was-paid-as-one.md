# `1,333.333` was paid as 1.00

An independent test of the clients found it. A cut counted only if its halves joined into a valid amount, which `1,333.333` and `1,250 per week` do not.
Now only the digits that the next cell starts with count, whatever follows them. So `900,250 bricks` needs quotes, decimals or a total. Test: `a_slip_is_refused_with_its_row_and_cause`.
