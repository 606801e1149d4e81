# A page with no microphone never reported its suspension

**Found by** an independent test of the clients.

**Symptom.** A dispatcher had silenced the alarm for a blocked microphone. After a suspension of 8 s, the page showed no new alarm, and
sounded none.

**Cause.** The banner showed only the first problem, even if silenced, and so also hid "Contact lost". The page withheld its tone while the
engine listed any alarm, even a silenced one.

**Fix.** The banner shows the first alarm that is not silenced. Only a loss of hearing hides the others. A suspension has its own tone, except during an emergency.

**Cost and limits.** Two alarms need two clicks on Silence.

**Tests.** `test_a_silenced_microphone_alarm_does_not_hide_a_suspension` in `crates/console/tests/test_voice.py`.
