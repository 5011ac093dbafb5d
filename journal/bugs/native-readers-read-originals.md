# Two readers read the original of a file in `input_files`

**Found by** the independent test of the operator's tools. After an edit of a listed file, a run got another model without a notice. That happened with
`torch.load(path, mmap=True)`, and with `safe_open` after `from safetensors import safe_open`.

**Causes.** PyTorch maps the tensors in native code, which no hook saw. And a first start imports the user's modules before it has stored their files, so a name that they had
imported kept the function without the hook. The hooks also ignored a path that was passed as a keyword.

**Fix.** `jobs/snapshot/code_server.py` redirects `UntypedStorage.from_file` and `torch.jit.load`, whether PyTorch is imported before the hooks or after. Each hook also replaces its function
in the modules that have already imported it by name, so a first start behaves like a resumed one. Keywords are redirected too. Other native libraries still need `get_input_path`.

The first version crashed every launch on several hosts with `input_files`, as the fault check showed: a cffi library in `sys.modules` claims to be a module, but has no `__dict__`.

**Test.** `tests/jobs/snapshot/test_native_readers.py`. No test covers `torch.jit.load`.
