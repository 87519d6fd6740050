# A replaced phone's backup invented two lines

An independent check of clients' records (t2-record-8) restored with the history of a phone that had been replaced. The backup kept the line in which that file gives its money up, and the restore brought the same sum forward. A backup now leaves out the lines that hold only for its file. The test is `the_history_of_a_replaced_file_has_given_nothing_away`.
