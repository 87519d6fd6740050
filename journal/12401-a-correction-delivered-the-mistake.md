# `withdraw --replace` delivered the order that it was to replace

An independent test of the operator's commands found it. If `withdraw` was cut short after it had signed and before any host had the directory, the next `withdraw` first took that directory to the hosts.
The relay could then pay the mistyped address before the replacement came. A correction that forgot `--replace` did the same, and was then refused.

**Cause.** The command spread the folder's directory only to find out whether the folder was outdated.

**Fix.** It asks the hosts and the nodes, and changes none. The first directory that goes out has the new order.

**Test.** `an_order_that_no_host_has_had_is_not_delivered_by_the_command_that_corrects_it`. **Cost.** None: the command makes one round of the hosts fewer.
