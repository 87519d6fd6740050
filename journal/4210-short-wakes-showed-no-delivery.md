# Short wakes showed no delivery

The test `a_diary_that_comes_late_brings_back_each_sales_id_memo_and_date_once` found it before any release had it. With all towers paused, a restored buyer's wakes of 10 s never showed a delivery.
A delivery waits for its page, or for four failures, and those took about 15 s. Now it does not wait while a restore has neither heard from every group nor stored a page.
