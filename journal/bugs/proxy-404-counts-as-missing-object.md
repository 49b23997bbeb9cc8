# A proxy's 404 made `restore` call a chain damaged

Found by reading.

**Cause.** The S3 library reports `NoSuchKey` for every status 404 without an XML error, such as that of a proxy whose route is briefly missing.

**Fix.** A 404 with neither an S3 error nor an `x-amz-request-id` counts as unavailable, so it is retried.

**Cost.** An endpoint that is no S3 server fails only after the retries.

**Test.** `TestStatus404OfAProxyIsNoMissingObject`.
