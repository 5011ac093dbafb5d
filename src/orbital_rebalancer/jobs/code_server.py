"""The import hook, which gives the user's code its stored modules and declared files.

The code keeps using the original paths, so `__file__` and tracebacks are as at the first start.
"""

import builtins
import importlib.machinery
import importlib.util
import io
import linecache
import os
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import wraps
from importlib.machinery import ExtensionFileLoader, ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any
from urllib.parse import unquote_to_bytes

import numpy.lib._datasource
import safetensors

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.executions import (
    Execution,
    Observer,
    is_user_file,
    observe_executions,
)
from orbital_rebalancer.jobs.manifest import UserCodeRecord
from orbital_rebalancer.jobs.store import FileStore, hash_content
from orbital_rebalancer.runtime.children import abort_process
from orbital_rebalancer.scenario.paths import decode_path

_SAFETENSORS_MODULES = (safetensors.__name__, "safetensors.numpy", "safetensors.torch")
_servers: list["_CodeServer"] = []


def get_input_path(path: str | os.PathLike[str]) -> Path:
    """Return where this process must read path, which input_files declares.

    In a run, that is the stored copy. Only a library that opens files in native code needs this.
    """
    return Path(_servers[-1].redirect_path(path) if _servers else path)


class _CodeServer:
    """Maps each original path to a symbolic link of the same name, which leads into the store."""

    def __init__(
        self,
        code: UserCodeRecord,
        store: FileStore,
        link_directory: Path,
        relocate_path: Callable[[str], str],
    ) -> None:
        self._store, self._working_directory = store, decode_path(code.working_directory)
        self._links: dict[str, str] = {}
        """By original path, also for the directories in input_files."""
        self._directory_prefixes: tuple[str, ...] = ()
        self._declared_names: dict[str, str] = {}
        """The name in the store of each declared file."""
        self._module_paths: dict[str, str] = {}
        self._absent_modules = set(code.absent_modules)
        self._generated_paths = set[str]()

        def list_aliases(path: str) -> set[str]:
            return {decode_path(path), relocate_path(decode_path(path))}

        for path in code.generated_paths:
            self._generated_paths |= list_aliases(path)
        for index, entry in enumerate(code.declared):
            root = link_directory / f"declared-{index}" / Path(decode_path(entry.path)).name
            for alias in list_aliases(entry.path) if "" not in entry.file_names else ():
                root.mkdir(parents=True, exist_ok=True)
                self._links[alias] = str(root)
                self._directory_prefixes += (f"{alias}/",)
            for encoded_path, name in entry.file_names.items():
                relative_path = os.fsdecode(unquote_to_bytes(encoded_path))
                paths = {str(Path(alias, relative_path)) for alias in list_aliases(entry.path)}
                self._add_link(root / relative_path, name, paths, link_directory)
                self._declared_names |= dict.fromkeys(paths, name)
        for index, source in enumerate(code.sources):
            path = relocate_path(decode_path(source.path))
            link = link_directory / f"module-{index}" / Path(path).name
            self._add_link(link, source.file_name, list_aliases(source.path), link_directory)
            self._module_paths = dict.fromkeys(source.module_names, path) | self._module_paths

    def _add_link(self, link: Path, name: str, paths: set[str], link_directory: Path) -> None:
        if not Path(os.path.normpath(link)).is_relative_to(link_directory):
            raise InputError(f"{self._store.directory}: the manifest has the path {link.name!r}.")
        link.parent.mkdir(parents=True, exist_ok=True)
        link.symlink_to(self._store.get_path(name).absolute())
        self._links |= dict.fromkeys(paths, str(link))

    def redirect_path(self, path: Any) -> Any:
        """Return the path of the stored copy. Any other argument of open() is returned as it is."""
        if not isinstance(path, str | bytes | os.PathLike):
            return path
        text = os.fsdecode(path)
        bases = [""] if os.path.isabs(text) else [os.curdir, self._working_directory]
        for base in bases:
            with suppress(FileNotFoundError):  # The working directory may have been deleted.
                if link := self._find_link(os.path.abspath(os.path.join(base, text))):
                    return os.fsencode(link) if isinstance(path, bytes) else link
        return path

    def _find_link(self, path: str) -> str | None:
        if path in self._generated_paths:
            return None
        if path in self._links or not path.startswith(self._directory_prefixes):
            return self._links.get(path)
        prefix = next(filter(path.startswith, self._directory_prefixes))
        return os.path.join(self._links[prefix[:-1]], path.removeprefix(prefix))

    def redirect_function(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """Wrap a function that only reads the path in its first argument."""

        @wraps(function, updated=())
        def call_function(*arguments: Any, **options: Any) -> Any:
            if arguments and options.get("dir_fd") is None:
                arguments = (self.redirect_path(arguments[0]), *arguments[1:])
            return function(*arguments, **options)

        return call_function

    def redirect_open(self, open_original: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(open_original)
        def open_file(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
            if "r" in mode and "+" not in mode and options.get("opener") is None:
                file = self.redirect_path(file)
            return open_original(file, mode, *arguments, **options)

        return open_file

    def compile_module(self, path: str) -> CodeType | None:
        """Return None unless path is stored. No bytecode cache is read or written."""
        if (link := self._find_link(os.path.abspath(path))) is None:
            return None
        source = importlib.util.decode_source(Path(link).read_bytes())
        # An entry without a modification time is never read again from the original.
        linecache.cache[path] = (len(source), None, source.splitlines(keepends=True), path)
        return compile(source, path, "exec", dont_inherit=True)

    def correct_spec(self, name: str, spec: ModuleSpec | None) -> ModuleSpec | None:
        """Return what the import of name gave at the first start. spec is what it gives now."""
        origin = spec.origin if spec and spec.has_location else None
        path = self._module_paths.get(name)
        if origin and os.path.abspath(origin) in self._links:
            path = origin  # The code may use one name for two modules.
        if path is not None:
            if not path.endswith(tuple(importlib.machinery.EXTENSION_SUFFIXES)):
                return importlib.util.spec_from_file_location(name, path)
            return self._build_extension_spec(name, path)
        if origin and not is_user_file(os.path.abspath(origin)):
            return spec
        if (spec is None or origin) and (directories := self._list_namespace_directories(name)):
            spec = ModuleSpec(name, None, is_package=True)
            spec.submodule_search_locations = directories
        elif origin and name in self._absent_modules and origin not in self._generated_paths:
            return None
        return spec

    def _build_extension_spec(self, name: str, path: str) -> ModuleSpec | None:
        """Prefer an unchanged original, since it may link to libraries in its own directory."""
        if not _has_same_content(path, link := self._links[os.path.abspath(path)]):
            path = link
        loader = ExtensionFileLoader(name, path)
        return importlib.util.spec_from_file_location(name, path, loader=loader)

    def _list_namespace_directories(self, package: str) -> list[str]:
        directories = (
            Path(path).parents[
                name.count(".") - package.count(".") - (Path(path).stem != "__init__")
            ]
            for name, path in self._module_paths.items()
            if name.startswith(f"{package}.")
        )
        return list(dict.fromkeys(map(str, directories)))

    def require_stored_module(self, execution: Execution) -> None:
        path = execution.path
        is_known = path in self._links or path in self._generated_paths
        if execution.is_requested_by_user and not is_known and path not in self._links.values():
            abort_process(
                InputError(
                    f"the job loads {path}, which was not stored at its first start: no import "
                    "statement names it, and no trial round loaded it. List it in input_files, "
                    "and start a new run."
                )
            )

    def require_unchanged_original(self, path: str) -> None:
        """Stop a read of an edited declared file that none of the wrapped functions has seen."""
        if (name := self._declared_names.pop(path, None)) is None:  # hash_content opens path too.
            return
        try:
            is_unchanged = path in self._generated_paths or _has_content(path, name)
        finally:
            self._declared_names[path] = name
        if not is_unchanged:
            abort_process(
                InputError(
                    f"{path} has changed since the first start, and the job opens it in a way that "
                    "cannot be redirected. Undo the change, or in a new run open "
                    "orbital_rebalancer.get_input_path(PATH)."
                )
            )

    def mark_generated_file(self, path: str) -> None:
        if path.endswith(".py") or self._find_link(path):
            self._generated_paths.add(path)


def _has_content(path: str, name: str) -> bool:
    with suppress(OSError):
        return hash_content(os.open(path, os.O_RDONLY)) == name  # open(path) would be redirected.
    return False


def _has_same_content(path: str, link: str) -> bool:
    return _has_content(path, Path(link).readlink().name)


def _replace_attribute(stack: ExitStack, owner: object, name: str, value: object) -> None:
    if name in vars(owner):
        stack.callback(setattr, owner, name, vars(owner)[name])
    else:
        stack.callback(delattr, owner, name)
    setattr(owner, name, value)


def _hook_imports(stack: ExitStack, server: _CodeServer) -> None:
    """A finder on sys.meta_path would miss the modules that are loaded by their paths."""
    find_original, get_original_code = PathFinder.find_spec, SourceFileLoader.get_code

    def find_spec(
        _: type, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        return server.correct_spec(name, find_original(name, path, target))

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        return server.compile_module(os.fspath(loader.path)) or get_original_code(loader, name)

    _replace_attribute(stack, PathFinder, "find_spec", classmethod(find_spec))
    _replace_attribute(stack, SourceFileLoader, "get_code", get_code)
    _replace_attribute(stack, io, "open_code", server.redirect_function(io.open_code))  # runpy
    open_file = server.redirect_open(io.open)
    for module in (builtins, io):
        _replace_attribute(stack, module, "open", open_file)


def _hook_declared_files(stack: ExitStack, server: _CodeServer) -> None:
    """Cover the directory listings, and the readers of NumPy and safetensors that bypass open."""
    for name in ("stat", "listdir", "scandir"):
        _replace_attribute(stack, os, name, server.redirect_function(getattr(os, name)))
    readers: list[tuple[object, str]] = [(numpy.lib._datasource, "open")]
    readers += [
        (sys.modules[name], "safe_open") for name in _SAFETENSORS_MODULES if name in sys.modules
    ]
    for module, name in readers:
        _replace_attribute(stack, module, name, server.redirect_function(getattr(module, name)))


@contextmanager
def serve_stored_code(
    code: UserCodeRecord, store: FileStore, relocate_path: Callable[[str], str] = str
) -> Iterator[None]:
    """Inside the block, this process and its forks execute no other module of the user's.

    relocate_path returns the present path of an original, if its project has moved.
    """
    with ExitStack() as stack:
        if code.sources or code.declared:
            link_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            server = _CodeServer(code, store, link_directory, relocate_path)
            _servers.append(server)
            stack.callback(_servers.remove, server)
            _hook_imports(stack, server)
            if code.declared:
                _hook_declared_files(stack, server)
            observer = Observer(
                server.require_stored_module,
                server.mark_generated_file,
                server.require_unchanged_original,
            )
            stack.enter_context(observe_executions(observer))
        yield
