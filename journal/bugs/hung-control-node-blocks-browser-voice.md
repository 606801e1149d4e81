# Voice did not start while the page's control node hung

**Found by** an independent test of the console.

**Symptom.** The page followed another node and said Live, but Answer started no voice.

**Cause.** A Worker loads only from the page's origin. The page moved to another origin after a load error, and a hung node causes none.

**Fix.** It also moves if the Worker has not loaded within 1.5 s while another node is live.

**Tests.** `test_voice_starts_after_the_pages_control_node_has_failed[False]`.
