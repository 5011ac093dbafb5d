"""The import hook, which gives the user's code its stored modules and declared files.

The code keeps using the original paths, so `__file__` and tracebacks are as at the first start.
"""

import builtins
import glob
import importlib.util
import io
import linecache
import os
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial, wraps
from importlib.machinery import (
    EXTENSION_SUFFIXES,
    ExtensionFileLoader,
    ModuleSpec,
    PathFinder,
    SourceFileLoader,
)
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

import numpy.lib._datasource
import safetensors

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.snapshot.executions import (
    Execution,
    Observer,
    is_user_file,
    observe_executions,
)
from orbital_rebalancer.jobs.snapshot.manifest import UserCodeRecord
from orbital_rebalancer.jobs.snapshot.store import FileStore, hash_content
from orbital_rebalancer.jobs.snapshot.stored_code import StoredCode
from orbital_rebalancer.jobs.snapshot.stored_listing import StoredListing
from orbital_rebalancer.runtime.processes.children import abort_process

_PATH_KEYWORDS = frozenset({"path", "filename", "f"})
"""The names that the wrapped readers give their first parameter."""
_served_code: list[StoredCode] = []


def get_input_path(path: str | os.PathLike[str]) -> Path:
    """Return where this process must read path, which input_files declares.

    In a run, that is the stored copy. Only a library that opens files in native code needs this.
    """
    return Path(_served_code[-1].redirect_to_intact_path(path) if _served_code else path)


@contextmanager
def serve_stored_code(
    record: UserCodeRecord, store: FileStore, relocate_path: Callable[[str], str] = str
) -> Iterator[None]:
    """Inside the block, this process and its forks execute only stored modules of the user's.

    relocate_path returns the present path of an original, if its project has moved.
    """
    with ExitStack() as stack:
        if record.sources or record.declared:
            link_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            code = StoredCode(record, store, link_directory, relocate_path)
            _served_code.append(code)
            stack.callback(_served_code.remove, code)
            _hook_imports(stack, code)
            if record.declared:
                _hook_declared_files(stack, code)
            callbacks = _require_stored_module, _mark_generated_file, _require_unchanged_original
            observer = Observer(*(partial(callback, code) for callback in callbacks))
            stack.enter_context(observe_executions(observer))
        yield


def _replace_attribute(stack: ExitStack, owner: object, name: str, value: object) -> None:
    if name in vars(owner):
        stack.callback(setattr, owner, name, vars(owner)[name])
    else:
        stack.callback(delattr, owner, name)
    setattr(owner, name, value)


def _replace_function(stack: ExitStack, owner: object, name: str, function: object) -> None:
    """Also replace it where the user's code or a library has already imported it by name.

    A first start imports them before the hooks exist, and every later start after.
    """
    original = getattr(owner, name)
    _replace_attribute(stack, owner, name, function)
    excluded_packages = sys.stdlib_module_names | {__name__.partition(".")[0]}
    for module_name, module in list(sys.modules.items()):
        if (
            issubclass(type(module), ModuleType)  # A cffi library only claims to be one.
            and module_name.partition(".")[0] not in excluded_packages
        ):
            attributes = object.__getattribute__(module, "__dict__")  # loads no lazy module
            for alias in [key for key, value in attributes.items() if value is original]:
                stack.callback(attributes.__setitem__, alias, original)
                attributes[alias] = function


def _wrap_reader(
    code: StoredCode, function: Callable[..., Any], reads_content: bool = False
) -> Callable[..., Any]:
    """Wrap a function that only reads the path in its first argument."""
    redirect_path = code.redirect_to_intact_path if reads_content else code.redirect_path

    @wraps(function, updated=())
    def call_function(*arguments: Any, **options: Any) -> Any:
        if options.get("dir_fd") is None:
            arguments = (*map(redirect_path, arguments[:1]), *arguments[1:])
            options |= {name: redirect_path(options[name]) for name in _PATH_KEYWORDS & {*options}}
        return function(*arguments, **options)

    return call_function


def _redirect_reader(
    stack: ExitStack, code: StoredCode, owner: object, name: str, reads_content: bool = False
) -> None:
    _replace_function(stack, owner, name, _wrap_reader(code, getattr(owner, name), reads_content))


def _hook_imports(stack: ExitStack, code: StoredCode) -> None:
    """A finder on sys.meta_path would miss the modules that are loaded by their paths."""
    find_original, get_original_code = PathFinder.find_spec, SourceFileLoader.get_code
    open_original = builtins.open

    def find_spec(
        _: type, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        spec = _correct_spec(code, name, find_original(name, path, target))
        if name == "torch" and spec and spec.loader and code.declared_names:
            execute_module = spec.loader.exec_module

            def execute_torch(module: ModuleType) -> None:
                execute_module(module)
                _hook_torch(stack, code, module)

            _replace_attribute(stack, spec.loader, "exec_module", execute_torch)
        return spec

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        return _compile_module(code, os.fspath(loader.path)) or get_original_code(loader, name)

    @wraps(open_original)
    def open_file(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        if "r" in mode and "+" not in mode and options.get("opener") is None:
            file = code.redirect_to_intact_path(file)
        return open_original(file, mode, *arguments, **options)

    _replace_attribute(stack, PathFinder, "find_spec", classmethod(find_spec))
    _replace_attribute(stack, SourceFileLoader, "get_code", get_code)
    _replace_attribute(stack, io, "open_code", _wrap_reader(code, io.open_code, True))  # for runpy
    for module in (builtins, io):
        _replace_attribute(stack, module, "open", open_file)


def _hook_declared_files(stack: ExitStack, code: StoredCode) -> None:
    """Cover existence tests, directory listings, and the readers that bypass open."""
    scan_original, get_original_data = os.scandir, SourceFileLoader.get_data

    @wraps(scan_original)
    def scan_directory(path: Any = None) -> Any:
        link = code.redirect_path(path)
        return scan_original(path) if link is path else StoredListing(scan_original(link), path)

    def get_data(loader: SourceFileLoader, path: str) -> bytes:  # for pkgutil.get_data
        return get_original_data(loader, code.redirect_to_intact_path(path))

    _replace_function(stack, os, "scandir", scan_directory)
    _replace_attribute(stack, SourceFileLoader, "get_data", get_data)
    for name in ("stat", "access", "listdir"):
        _redirect_reader(stack, code, os, name)
    # os.lstat stays as it is, because redirect_path calls it through os.path.realpath.
    _redirect_reader(stack, code, os.path, "lexists")
    _hook_pathlib_glob(stack, code)
    _redirect_reader(stack, code, numpy.lib._datasource, "open", reads_content=True)
    _redirect_reader(stack, code, safetensors, "safe_open", reads_content=True)
    if torch := sys.modules.get("torch"):
        _hook_torch(stack, code, torch)


def _hook_torch(stack: ExitStack, code: StoredCode, torch: ModuleType) -> None:
    """torch.jit.load, and torch.load with mmap=True, open their files in native code."""
    map_original = torch.UntypedStorage.from_file

    def map_file(filename: str, shared: bool = False, nbytes: int = 0) -> Any:
        path = filename if shared else code.redirect_to_intact_path(filename)  # shared may write
        return map_original(path, shared, nbytes)

    _replace_attribute(stack, torch.UntypedStorage, "from_file", staticmethod(map_file))
    _redirect_reader(stack, code, torch.jit, "load", reads_content=True)


def _hook_pathlib_glob(stack: ExitStack, code: StoredCode) -> None:
    """From Python 3.13, Path.glob calls functions of os that a class bound during its import."""
    if sys.version_info >= (3, 13):
        globber = vars(glob)["_StringGlobber"]
        for name in vars(globber).keys() & {"lstat", "lexists"}:
            function = _wrap_reader(code, getattr(globber, name))
            _replace_attribute(stack, globber, name, staticmethod(function))
        if sys.version_info < (3, 14):
            _replace_attribute(stack, globber, "scandir", staticmethod(os.scandir))


def _compile_module(code: StoredCode, path: str) -> CodeType | None:
    """Return None unless path is stored. No bytecode cache is read or written."""
    if (link := code.find_link(os.path.abspath(path))) is None:
        return None
    source = importlib.util.decode_source(Path(link).read_bytes())
    # An entry without a modification time is never read again from the original.
    linecache.cache[path] = (len(source), None, source.splitlines(keepends=True), path)
    return compile(source, path, "exec", dont_inherit=True)


def _correct_spec(code: StoredCode, name: str, spec: ModuleSpec | None) -> ModuleSpec | None:
    """Return what the import of name gave at the first start. spec is what it gives now."""
    origin = os.path.abspath(spec.origin) if spec and spec.has_location and spec.origin else ""
    # The code may use one name for two modules, so a stored origin comes first.
    if path := origin if origin and code.is_stored(origin) else code.find_module_path(name):
        return _build_spec(code, name, path)
    if origin and (origin in code.generated_paths or not is_user_file(origin)):
        return spec
    if (spec is None or origin) and (directories := code.list_package_directories(name)):
        spec = ModuleSpec(name, None, is_package=True)
        spec.submodule_search_locations = directories
    elif origin and (name in code.absent_modules or code.find_link(origin)):
        # Another process may have stored the module since the first test above.
        return _build_spec(code, name, origin) if code.is_stored(origin) else None
    return spec


def _build_spec(code: StoredCode, name: str, path: str) -> ModuleSpec | None:
    if not path.endswith(tuple(EXTENSION_SUFFIXES)):
        return importlib.util.spec_from_file_location(name, path)
    # An unchanged original is preferred, since it may link to libraries in its own directory.
    if (link := code.find_link(path)) and not _has_content(path, Path(link).readlink().name):
        path = link
    loader = ExtensionFileLoader(name, path)
    return importlib.util.spec_from_file_location(name, path, loader=loader)


def _has_content(path: str, name: str) -> bool:
    with suppress(OSError):
        return hash_content(os.open(path, os.O_RDONLY)) == name  # open(path) would be redirected.
    return False


def _require_stored_module(code: StoredCode, execution: Execution) -> None:
    path = execution.path
    if execution.is_requested_by_user and not (
        path in code.generated_paths or code.is_stored(path)
    ):
        try:
            code.add_module(path, execution.module_name)
        except InputError as error:
            abort_process(error)


def _mark_generated_file(code: StoredCode, path: str) -> None:
    if path.endswith(".py") or code.find_link(path):
        code.generated_paths.add(path)


def _require_unchanged_original(code: StoredCode, path: str) -> None:
    """Stop a read of an edited declared file that none of the wrapped functions has seen."""
    if (name := code.declared_names.pop(path, None)) is None:  # _has_content opens path too.
        return
    try:
        is_unchanged = path in code.generated_paths or _has_content(path, name)
    finally:
        code.declared_names[path] = name
    if not is_unchanged:
        abort_process(
            InputError(
                f"{path} has changed since the first start, and the job opens it in a way that "
                "cannot be redirected. Undo the change, or in a new run open "
                "orbital_rebalancer.get_input_path(PATH)."
            )
        )
