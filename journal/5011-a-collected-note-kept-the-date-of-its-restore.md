# A collected note kept the date of its restore

- **Found.** By the project's own test, `a_diary_that_comes_late_brings_back_each_sales_id_memo_and_date_once`, after the restore's merge was rewritten.
- **Cause.** A backup had shown the note as delivered. The late diary knew its sale, but only as saved, so the line kept the revision that the restore had given it.
- **Fix.** A line takes the diary's revisions whenever the diary names its sale and agrees on what it is worth.
