# A password that looks like another, and a title above a header
<!-- index: Commands and deployment | a trailing space became part of a password without a word; a title row was blamed on a separator -->

**Found by** an independent test of the commands.

**Passwords.** One with a trailing space, or with its accents as separate characters, was stored as given, and the password that it looked like was refused.
Kafka's clients hash the bytes as they are, so trimming or normalising would lock out a client that reads the same file. Refusing would stop the import of passwords that are in use.
So the commands keep it and warn, also of invisible characters. The HTTP API takes it as before. `PasswordTest`.

**Titles.** A title above a header of three columns gave "there are 3 cells", since cells were counted before a late header was looked for. A row with too many cells now looks for one first.
No list that was accepted is refused. `TenantImportTest`.
