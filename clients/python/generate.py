"""Writes src/retract/replies.py from the API's spec. Run it after a reply has changed."""

import json
import textwrap
from keyword import iskeyword
from pathlib import Path
from typing import Any

Schema = dict[str, Any]

HERE = Path(__file__).parent
REPLIES = HERE / "src/retract/replies.py"
WIDTH = 120
# `Run` is a class of this package, and `Error` would pass for an exception.
RENAMED = {"Run": "RunInfo", "Error": "Failure"}
SCALARS = {"string": "str", "integer": "int", "number": "float", "boolean": "bool", "null": "None"}
HEAD = '''"""What peers answer. Offsets index Python strings, and times are milliseconds since 1970.

Generated from docs/openapi.json by generate.py. A newer peer may name a kind that is not listed here.
"""

from dataclasses import dataclass
from typing import Literal'''


class Module:
    """Definitions in an order in which each follows those that it names."""

    def __init__(self, schemas: dict[str, Schema]) -> None:
        self.schemas = schemas
        self.kinds: dict[str, str] = {}
        self.classes: dict[str, str] = {}

    def annotation(self, schema: Schema) -> str:
        if "$ref" in schema:
            return self.define(schema["$ref"].rpartition("/")[2])
        if "additionalProperties" in schema:
            return f"dict[str, {self.annotation(schema['additionalProperties'])}]"
        if "oneOf" in schema:
            options = [self.annotation(option) for option in schema["oneOf"]]
        else:
            types = schema["type"] if isinstance(schema["type"], list) else [schema["type"]]
            options = [f"list[{self.annotation(schema['items'])}]" if it == "array" else SCALARS[it] for it in types]
        return " | ".join(sorted(options, key=lambda option: option == "None"))

    def define(self, source: str) -> str:
        name, schema = RENAMED.get(source, source), self.schemas[source]
        if "enum" in schema:
            self.kinds[name] = kind(name, schema["enum"])
        elif name not in self.classes:
            body = [docstring(schema["description"]), ""] if "description" in schema else []
            body += [f"    {field}{'_' * iskeyword(field)}: {it}" for field, it in self.fields(schema).items()]
            self.classes[name] = "\n".join(["@dataclass(frozen=True)", f"class {name}:", *body])
        return name

    def fields(self, schema: Schema) -> dict[str, str]:
        if "$ref" in schema:
            return self.fields(self.schemas[schema["$ref"].rpartition("/")[2]])
        fields = {name: it for part in schema.get("allOf", []) for name, it in self.fields(part).items()}
        required, properties = schema.get("required", []), schema.get("properties", {})
        # Only `required` has the order in which the API declares its fields.
        for name in [*required, *(name for name in properties if name not in required)]:
            annotation = self.annotation(properties[name])
            # A missing list is decoded as empty, and a missing flag as false.
            has_default = annotation == "bool" or annotation.startswith("list[") or annotation.endswith(" | None")
            fields[name] = annotation if has_default or name in required else f"{annotation} | None"
        return fields


def kind(name: str, values: list[str]) -> str:
    quoted = [json.dumps(value) for value in values]
    line = f"{name} = Literal[{', '.join(quoted)}] | str"
    listed = "".join(f"        {value},\n" for value in quoted)
    return line if len(line) <= WIDTH else f"{name} = (\n    Literal[\n{listed}    ]\n    | str\n)"


def docstring(description: str) -> str:
    lines = textwrap.wrap(f'"""{" ".join(description.split())}', WIDTH - 7)
    return textwrap.indent("\n".join(lines) + ('"""' if len(lines) == 1 else '\n"""'), "    ")


def generate() -> str:
    spec = json.loads((HERE / "../../docs/openapi.json").read_text(encoding="utf-8"))
    calls = (call for methods in spec["paths"].values() for call in methods.values())
    bodies = (
        reply.get("content", {}).get("application/json") for call in calls for reply in call["responses"].values()
    )
    module = Module(spec["components"]["schemas"])
    shapes: set[str] = set()
    for source in sorted({body["schema"]["$ref"].rpartition("/")[2] for body in bodies if body}):
        # The spec is a reply too, but has no fixed fields.
        if source != "Spec":
            module.define(source)
            shapes.add(json.dumps(list(module.fields(module.schemas[source]))[:2]))
    kinds = "\n".join(definition for _, definition in sorted(module.kinds.items()))
    listed = "".join(f"    {shape},\n" for shape in sorted(shapes - {'["error"]'}))
    table = f"# A reply that is no error has all the fields of one of these.\nSHAPES = [\n{listed}]"
    return "\n\n\n".join([f"{HEAD}\n\n{table}\n\n{kinds}", *module.classes.values()]) + "\n"


if __name__ == "__main__":
    REPLIES.write_text(generate(), encoding="utf-8")
