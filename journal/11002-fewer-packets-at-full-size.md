# Fewer packets and a fairer line, at full size

**The question.** In [the last run](11000-the-first-fixes-at-full-size.md) new leaders on a busy host starved in their own line, which the rig had not shown. Since then the line has been mended, leaders and towers are spread more evenly, servers send datagrams, and offers go first.
Is the audit now clean, and what is the tail? Only forty relays on hosts with busy cores have shown that fault, so it takes the same machines, script and trigger.
