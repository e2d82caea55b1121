//! Models often fill an optional argument with `""` or `0` in place of leaving it out.

use serde_json::{Map, Value};

type Object = Map<String, Value>;

/// Drops those arguments, also inside lists. An empty list stays, since a selection of nothing must not become one of all.
pub fn leave_out(arguments: &mut Object, schema: &Object) {
    let required = schema.get("required").and_then(Value::as_array);
    arguments.retain(|name, value| {
        let Some(property) = schema.get("properties").and_then(|all| all.get(name)) else { return true };
        if let Some((items, schema)) = value.as_array_mut().zip(property["items"].as_object()) {
            items.iter_mut().filter_map(Value::as_object_mut).for_each(|item| leave_out(item, schema));
        }
        // A clause may be numbered 0.
        let is_blank = *value == "" || (*value == 0 && !takes_only_text(property));
        !is_blank || required.is_some_and(|names| names.iter().any(|it| it == name))
    });
}

fn takes_only_text(property: &Value) -> bool {
    let kinds = property["type"].as_array().map_or(std::slice::from_ref(&property["type"]), Vec::as_slice);
    kinds.contains(&"string".into()) && !kinds.contains(&"integer".into())
}
