# The documented CA rotation made HAProxy mark every node as down

**Found by** an independent tester (a model). Case: `ca-rotation-disables-nodes-in-haproxy`.

**Cause.** HAProxy and nginx read their CA file only at their start, and the procedure did not mention them.

**Fix.** It now updates and reloads them before any certificate is reissued. Both configurations say so too.

**Tests.** `TestCARotationBehindHAProxy` and `TestCARotationBehindNginx` follow the procedure, with a new process for each reload, and show that one without the reload fails.

## Certificates that stayed in use

**Found by** an independent tester (a model), at 4eacda4d. Case: `ca-rotation-leaves-old-certificates-in-use`.
The procedure reloaded nginx and restarted the clients only before it reissued the certificates. They kept their old ones, which failed once the old CA was removed.

**Fix.** The procedure does so again after the reissue. `TestCARotationBehindNginx` shows that nginx needs it. The restart of clients has no test.
