# After Ctrl-C on `resume --set` on several hosts, a plain `resume` always exited 2

**Found by** the independent test of the operator's tools. The error named no key. Repeating the option worked.

**Cause.** Host 0 stores new settings before it reopens the job, and the others after that.

**Fix.** A plain `resume` returns to the accepted limits of `run.json`, unless the newest term ran under those of `scenario.toml` (`runs/resume.py`).

**Cost.** One read of etcd, only after such an interruption.

**Test.** `test_plain_resume_continues_after_an_interrupted_extension` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
