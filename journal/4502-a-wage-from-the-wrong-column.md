# A comma in a name paid the hours as the wage

An independent test of the connectors found CONN-11: `INVOICE,Otieno, John,40,1250.00` paid 40.00. Only a row that was longer than the heading was refused.
A short row could likewise pull a later number under `amount`, and a total that was split like its rows agreed with them.
[The rule for slips](4500-a-wage-split-by-a-comma.md) refuses all three, and its tests cover them.
