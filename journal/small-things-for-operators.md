# Small things for operators

- A data folder from an early build, which called itself the same format, ended a starting node with a stack trace. `Node.start` now says in words that it can't read it.
- `PieceSurvey` printed an uncaught exception if its topic was deleted meanwhile, and listed the topic without pieces. It now answers 404 (`PieceSurveyTest`).
- [Formats](../docs/formats.md) gave two versions wrongly.

None costs anything.
