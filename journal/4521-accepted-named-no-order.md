# The event `accepted` named no order, and three notes said `paid` three times

Independent tests of the connectors and of a business's cases found CONN-13 and the field report's O1. An event's order was looked up only in the history, which has no line for an accepted payment. And each note's event had the order's state as it then stood.
The office now keeps the bill of each accepted payment, and which note's `received` has called the order paid. The sale's other `received` events leave that state out, and all have `part_of`.
Test: `the_events_of_a_sale_in_notes_name_its_order_and_call_it_paid_once`.
