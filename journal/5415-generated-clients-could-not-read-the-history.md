# Generated clients could not read the history

An independent test against public tools found two causes. openapi-python-client drops a `oneOf` whose `allOf` refers to another `allOf`, so the document now has each flattened record as one object.
`GET history` also refused a time with an offset, which the format `date-time` allows. Tests: `the_lines_of_a_history_are_built_from_plain_objects` and `the_history_takes_a_time_with_an_offset`.
