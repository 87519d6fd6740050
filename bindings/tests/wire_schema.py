"""A postcard codec that takes its types from the text of docs/reference/wire.md."""

import re
from io import BytesIO
from pathlib import Path
from typing import Any

DOCS = Path(__file__).parents[2] / "docs/reference"
# A name, or a form with what is inside it: ("list", Type), ("struct", {field: Type}) and so on.
Type = str | tuple[str, Any]


def parse(tokens: list[str]) -> Type:
    def until(end: str, item: Any) -> list[Any]:
        items = []
        while tokens[0] != end:
            items.append(item())
        tokens.pop(0)
        return items

    def variant() -> tuple[str, Type | None]:
        return tokens.pop(0), parse(tokens) if tokens[0] in "({" else None

    match tokens.pop(0):
        case "(":
            items = until(")", lambda: parse(tokens))
            return items[0] if len(items) == 1 else ("tuple", items)
        case "{":
            return "struct", dict(until("}", lambda: (tokens.pop(0), parse(tokens))))
        case "enum":
            tokens.pop(0)
            return "enum", dict(until("}", variant))
        case "list" | "option" as form:
            return form, parse(tokens)
        case name:
            return name


def split(text: str) -> list[str]:
    return re.findall(r"\w+|[(){}]", text)


def read_types() -> dict[str, Type]:
    page = (DOCS / "wire.md").read_text()
    text = " ".join(re.findall("```schema(.*?)```", page, re.DOTALL))
    for name, table in re.findall(r"### (To\w+)\n\n(.*?)\n\n", page, re.DOTALL):
        rows = re.findall(r"^\| (\d+) \| `(.*?)`", table, re.MULTILINE)
        assert [int(number) for number, _ in rows] == list(range(len(rows)))
        text += f" {name} = enum {{ {', '.join(message for _, message in rows)} }}"
    tokens, types = split(text), {}
    while tokens:
        name = tokens.pop(0)
        types[name] = parse(tokens)
    return types


TYPES = read_types()


def read(kind: Type | None, data: BytesIO) -> Any:
    """An enum comes back as (variant, fields)."""
    match kind:
        case None:
            return None
        case "u8" | "bool":
            return data.read(1)[0]
        case "u16" | "u32" | "u64":
            byte = read("u8", data)
            return byte if byte < 128 else byte - 128 + (read(kind, data) << 7)
        case "i32":
            zigzag = read("u32", data)
            return zigzag >> 1 ^ -(zigzag & 1)
        case "string":
            return read("bytes", data).decode()
        case str() if kind.startswith("bytes"):
            return bytes(read("u8", data) for _ in range(int(kind[5:] or read("u64", data))))
        case ("list", item):
            return [read(item, data) for _ in range(read("u64", data))]
        case ("option", item):
            return [lambda: None, lambda: read(item, data)][read("u8", data)]()
        case ("tuple", items):
            return [read(item, data) for item in items]
        case ("struct", fields):
            return {name: read(field, data) for name, field in fields.items()}
        case ("enum", variants):
            name = list(variants)[read("u32", data)]
            return name, read(variants[name], data)
    return read(TYPES[kind], data)


def write(kind: Type | None, value: Any) -> bytes:
    match kind:
        case None:
            return b""
        case "u8" | "bool":
            return bytes([value])
        case "u16" | "u32" | "u64":
            assert value < 1 << int(kind[1:])
            rest = write(kind, value >> 7) if value > 127 else b""
            return bytes([value & 127 | 128 * bool(rest)]) + rest
        case "i32":
            return write("u32", value << 1 ^ value >> 31)
        case "string":
            return write("bytes", value.encode())
        case "bytes":
            return write("u64", len(value)) + value
        case str() if kind.startswith("bytes"):
            return value
        case ("list", item):
            return write("u64", len(value)) + b"".join(write(item, each) for each in value)
        case ("option", item):
            return b"\0" if value is None else b"\1" + write(item, value)
        case ("tuple", items):
            return b"".join(write(item, each) for item, each in zip(items, value, strict=True))
        case ("struct", fields):
            return b"".join(write(field, value[name]) for name, field in fields.items())
        case ("enum", variants):
            return write("u32", list(variants).index(value[0])) + write(
                variants[value[0]], value[1]
            )
    return write(TYPES[kind], value)


def enc(kind: str, value: object) -> bytes:
    return write(parse(split(kind)), value)


def dec(kind: str, encoded: bytes | str) -> Any:
    data = BytesIO(bytes.fromhex(encoded) if isinstance(encoded, str) else encoded)
    value = read(parse(split(kind)), data)
    assert data.read() == b""
    return value
