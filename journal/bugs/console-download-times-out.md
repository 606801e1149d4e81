# A download in the console failed after 15 s

**Found by** a review of the code. An export that took longer was aborted although its bytes still arrived.

**Cause.** The request's timeout covered the whole body.

**Fix.** A download's timeout restarts at each chunk.

**Test.** `test_a_slow_download_outlasts_the_timeout_of_a_request` in `crates/console/tests/test_roster_history.py`, with a slow
response in the page.
