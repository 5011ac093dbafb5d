# Satellites shared a client's attributes

**Found by** the independent test of the clients.

**Symptom.** With a PyTorch model, error feedback in `self.residual` or a module's generator gave three models in three equal runs.

**Cause.** A model worker serves many satellites with one client object, in any order.

**Fix.** The trial computes its later rounds twice, and a difference exits 2. A new object for each call was rejected: it would silently drop the state.
With a NumPy model each satellite has its own process, so such a client is still accepted. State that first matters after three rounds is missed.

**Cost.** Two more trial updates. Such a client must use `task.state`. Started runs resume.

**Test.** `test_state_outside_the_task_is_refused_if_satellites_share_it` in `tests/cli/test_plugin_side_effects.py`.
