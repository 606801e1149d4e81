# A suspended browser page was silent, with no alarm

**Found by** a review of the documented limits. A page that the browser or the system suspended played nothing, and looked healthy
once it resumed.

**Cause.** The console did nothing to stay running, and its check of the Worker excused a suspension.

**Fix.** A signed-in console holds a Web Lock, which browsers may count as a reason not to freeze a hidden page, and a screen wake
lock while voice is on. After a gap of over 5 s between the Worker's ticks, the page says how long it was suspended, and alarms
until Silence.

**No alarm during the suspension.** A tone from the audio thread was considered. Chromium's
`BaseAudioContext::ContextLifecycleStateChanged` pauses the output of a frozen page, and a sleeping machine runs nothing, so no
code of the page can sound. A crew on a safety-critical channel is warned by its own headsets.

**Not verified.** Headless Chromium ignored `Page.setWebLifecycleState`, so the locks' effect on a browser's own decision is
untested.

**Cost.** A forward step of the machine's clock by over 5 s gave a false alarm, [since fixed](clock-step-alarms-browser.md).

**Test.** `test_a_page_that_was_suspended_alarms_until_it_is_acknowledged` in `crates/console/tests/test_voice.py`, which stops
the renderer.
