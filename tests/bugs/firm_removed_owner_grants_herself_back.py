"""A removed owner gives `group:*` a role at an office that has not heard. With `own`, that stands with all else she did there.

With `edit` it is undone, but her edit before it is not marked, and her move often stands. In the control she names one person.
"""

from _ousted import Case, faults
from _peers import end


def case(name: str, grant: tuple[str, str]) -> Case:
    return Case(name, [("/matters/{m}/members", {"members": {name: None}})], [], grant)


end(faults([case("ada", ("stranger", "own"))], [case(role, ("group:*", role)) for role in ("own", "edit")]))
