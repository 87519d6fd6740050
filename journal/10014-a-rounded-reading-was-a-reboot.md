# A rounded reading of the boot clock was a reboot

**Found by** an independent test of the fixes to clocks. With a wrong clock, 11 of 90 live orders were rejected at once as too old.

**Cause.** The relay's date is stamped with a reading that is worked out from the last true one, and rounded. The next true one can be a millisecond less. That counted as a reboot, so the calendar jumped ahead by the device's whole uptime.

**Fix.** A reading of the same boot that is up to a second behind counts as no time. A larger step back is still a reboot, or an image of a machine.

**Test.** `a_reading_that_is_a_millisecond_behind_the_last_is_no_reboot`.
