# Answer went to a crew after a control node's crash

**Found by** an independent test of the clients. With voice off, Answer loaded another node's page, and the dispatcher's reply
went to her channel.

**Cause.** The pending selection was lost with the page.

**Fix.** The sender's name travels in the link, and the new page requests the answer again.

**Test.** `test_an_answer_survives_a_move_to_another_control_node` in `crates/console/tests/test_voice.py`.
