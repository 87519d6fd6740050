# A late diary lost a delivery (S4)

A seed of the simulator restored a payer while its towers were down, and a delivered payment ended as *elsewhere*.
The restore dropped the backup's label, and later gave the diary's open payments no channel, as the backup had brought that first.
It now keeps the label, and uses the known channel. Test: `a_diary_that_comes_after_the_backup_loses_no_delivery`.
