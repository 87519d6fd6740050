# A move that was called off

Bug: the fix of commands 4 (835)

A wallet that had left turned from its retired relay to one that was down, and a second `leave` called that opening off. Its relay now served, so it never tried again,
and its invoice led nowhere.

It now also moves while no relay has stored its move from one that has ended. The cost is that of 835.

Test: `keeps_its_invoice_though_its_first_move_is_cut_short`.
