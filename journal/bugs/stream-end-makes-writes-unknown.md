# Python and Node.js reported answered or refused writes as unknown

**Found by** an independent tester (a model).

| Case | Cause | Fix |
|---|---|---|
| `sdk-aborts-large-writes-at-graceful-stop` | The end of the shared stream closed the streams of large calls | The connection closes after the last stream |
| `sdk-reports-denied-writes-as-unknown` | Every end of a stream counted as a lost reply, and the status's detail was ignored | A refused large call is definite, calls go only to a pipeline that has answered, and the detail is decoded |
| `nodejs-writes-fail-at-nginx-goaway` | So did a stream that nginx had refused after its 1,000th | Such a call is repeated. `nginx.conf` also allows more streams |

**What failed.** In grpc.aio, a failed write hides the stream's status. A unary request avoids that, but reads no progress report during its upload.
The client now cancels the write when the status arrives, or waits for a status that comes later.

**Tests.** The cases of `TestConnections` with a shutdown, a token, a role or collected history, and "a large write is repeated after a proxy has refused its stream".
