# `--wait` was overrun by four seconds

An independent check of clients' records found R6. With silent towers, a command waited 4 s for its diary's last page, whatever its deadline was. That wait now ends at the deadline, and the next command sends the page.
It has no test in the repository, as only a timing would show it.
