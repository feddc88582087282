"""Rewrites the command-line options in the cluster's messages as Python's keyword arguments."""

import functools
import inspect
import json
import re

_OPTION = re.compile(
    r"(?<![^\s(])--(?P<flag>[a-z]+(?:-[a-z]+)*)(?![\w-])"
    r"(?: (?!--)(?P<value>'[^']*'|[^\s;()]*[^\s;().,:]))?"
)
_ARGUMENT_BY_FLAG = {"undirected": "directed=False", "no-index": "use_index=False"}
_KEYWORD_BY_FLAG = {"format": "file_format", "sum": "sum_attributes"}


def translate_options(message: str) -> str:
    """An option without a keyword of its name, such as a node's, stays as it is."""
    return _OPTION.sub(_translate_option, message)


def _translate_option(match: re.Match[str]) -> str:
    flag, value = match["flag"], match["value"] or ""
    keyword = _KEYWORD_BY_FLAG.get(flag, flag.replace("-", "_"))
    annotation = _collect_annotations().get(keyword)
    if flag in _ARGUMENT_BY_FLAG:
        argument = _ARGUMENT_BY_FLAG[flag]
    elif annotation is None:
        argument = f"--{flag}"
    elif annotation.startswith("bool"):
        argument = f"{keyword}=True"
    elif literal := _format_value(annotation, value):
        return f"{keyword}={literal}"
    else:
        argument = keyword
    return f"{argument} {value}" if value else argument


def _format_value(annotation: str, value: str) -> str | None:
    """Return None if ``value`` is the sentence's next word."""
    text = value.removeprefix("'").removesuffix("'")
    if annotation.startswith("Mapping") and re.search("[=,]", text):
        entries = [entry.partition("=") for entry in re.split(r",(?=\w+=)", text)]
        names = {role: name for role, _, name in entries}
        literal = json.dumps(names if "=" in text else text.split(","), ensure_ascii=False)
        return literal.replace(': "-"', ": None")
    if text != value or f"'{value}'" in annotation:
        return json.dumps(text, ensure_ascii=False)
    return value if re.fullmatch(r"[A-Z_]+|[\d.]+", value) else None


@functools.cache
def _collect_annotations() -> dict[str, str]:
    from deltaspan import Client, Rows, SsspResult

    return {
        name: str(parameter.annotation)
        for api_class in (Client, Rows, SsspResult)
        for method_name, method in inspect.getmembers(api_class, inspect.isfunction)
        if not method_name.startswith("_")
        for name, parameter in inspect.signature(method).parameters.items()
        if parameter.kind == parameter.KEYWORD_ONLY
    }
