# A fork of Python hung beside the logger

This was the known issue K28. A thread that Python did not start takes the interpreter's list of threads for each callback, and a child of Python 3.11 can inherit that lock held.
Python's `set_logger` now runs the same loop on a thread of Python's own, and starts another in each child. Tests: `test_the_logger_runs_on_a_thread_of_pythons_own`, and `test_children_that_are_forked_while_a_thread_logs_can_end`, which now also forks while lines flow.
