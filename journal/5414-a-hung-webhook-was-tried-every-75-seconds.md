# A hung webhook was tried every 75 seconds

An independent test of the connectors noted it by reading, as L5. The pause of a minute began after the timeout of 15 s. It now counts from the start of the post. Test: `a_webhook_that_hangs_is_tried_at_least_once_a_minute`.
