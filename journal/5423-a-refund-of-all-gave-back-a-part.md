# A refund of all gave back a part

An independent test of the clients found it. While some of a sale's notes were still to come, "all that is left" meant those that had come. Such a refund is now refused while a note is pending or accepted, or while the order lacks some before their cutoff.
Test: `a_refund_of_all_waits_for_the_sales_other_notes`.
