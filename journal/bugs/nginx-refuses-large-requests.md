# nginx refused legal large HTTP requests

**Found by** an independent tester (a model). Case: `nginx-refuses-legal-get-above-one-mebibyte`. A get of 10,000 keys of 110 bytes got status 414. A commit with a body above 32 MiB got 413.

**Cause.** The limits in `nginx.conf` were below the node's.

**Fix.** They admit a header of 65 MiB and a body of 50 MiB.

**Cost.** A connection can hold 65 MiB of nginx's memory instead of 4, before a node has checked its token. The file says so.

**Test.** `TestNginxForwardsLargeRequests`.
