# Two spellings of a failure domain, and `1M`

**Found by** an independent model-run test of the configuration.

**Symptom.** With `Zürich` and `ZÜRICH`, or a trailing no-break space, 7 to 11 of 64 slices had both replicas in one rack. `--every 1M` took a snapshot each minute.

**Cause.** Both parsers folded ASCII case, which is too little for a name and too much for a unit.

**Fix.** Failure domains are compared after Unicode case folding and NFKC normalization by libunistring, with spaces and dashes unified and invisible characters removed. A duration's unit `M` is refused.
Other names are ASCII and compared exactly, and the sizes `1m` and `1M` have only one meaning.

An independent model-run test then showed that an upgraded cluster kept both spellings in its map at the health `ok`. `status` now reports them as `degraded`,
and a pool node may take the other spelling once it shares no slice with that domain.

**Rejected.** Allowing only ASCII would stop existing clusters with one consistent spelling. Ignoring all punctuation would equate the default domains `10.0.1.11` and `10.0.11.1`.

**Tests.** `NameFolding.SpellingsOfOneNameAreEqual` and `Units.ParsesAndFormatsDurations`.
