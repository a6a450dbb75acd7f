# Headlines, templates, and rows from JSON

Status: current.
Subject: SQL, values and keys.

`ts_headline` was all that Synapse lacked. Reports need `to_date`, `to_timestamp` and `to_char` of a number.

- **A headline** follows PostgreSQL 15's choice of an excerpt, as its source describes it, down to its ties. A tidier rule would have given other text for the same call. PostgreSQL 16 has changed that choice.
  The parser used to pass over blanks and tags, and now reports them. The digest of `TestTextSearchAnswersAsPostgres` shows that no lexeme has changed. The forms for JSON are refused.
- **A template** is read as leniently as there. Each pattern that the generated cases lack is refused, before any of the text is read: in `DDTHH`, the `TH` changes what `DD` takes, and the first version gave a syntax error for a valid text.
- **A number's template** has digits, commas, a point, `FM`, and text at its ends. A float is refused if the template has more digits than it, since PostgreSQL then drops decimals.
- **`json_populate_record`** and its kin take only `NULL::type`, and only in `FROM`. A view is refused, since nothing would tie it to the type's columns.

`TestHeadlinesAreThoseOfPostgres` and `TestTemplatesAreThoseOfPostgres` each make 3,000 calls. With `-postgres DSN` they show every difference, and otherwise check a digest of PostgreSQL's answers.
