# The judge's counts at 420e1d6a

3,000 stories of each kind. [The manual](../docs/testing.md#generated-drafting) has every kind's count. The judge changed along with the engine: it is stricter on rule 1, and
[has two wider excuses](checks/changed-tests-since-f89a2b2c.md). The judge of 492499d6 was not built against this engine, so these columns do not compare like with like.

| From seed 71,000,000 | Plain: 492499d6 | f89a2b2c | 420e1d6a | Every ingredient: 492499d6 | f89a2b2c | 420e1d6a |
| --- | --: | --: | --: | --: | --: | --: |
| Any first fault | 84 | 66 | 53 | 242 | 175 | 130 |
| One of the four rules | | 2 | 0 | | 9 | 3 |

No kind is above its count at 492499d6. All 11 earlier breaches are gone, one of them because the judge was wrong. The three that are left are new, by the engine or by the stricter judge:
`letter-hidden` 71002612, `silent` 71002943 and `choice-forms` 71000301. So are `typed-word-lost` 71001809, and `word-formed` 71002723, which f89a2b2c got right. None is traced.

## Stories that these fixes never saw

From seed 84,000,000, 25 of 6,000 break a rule, against 3. Mending seed by seed has fitted the engine to those seeds. The rules have to hold by construction, with a check of each turn's own result.

| Kind | Every ingredient | Plain |
| --- | --- | --- |
| `letter-hidden` | 84000005, 84000957, 84001636, 84002131, 84002237 | 84001087, 84002784 |
| `silent` | 84000017, 84000316, 84001497, 84001974, 84002131, 84002522 | 84000344 |
| `unmarked` | 84000451, 84000722, 84001425 | |
| `choice-forms` | 84000078, 84000426, 84000754, 84000875, 84001638, 84001844, 84001904, 84002237 | |
| `uncontested` | 84001497, 84001563, 84002131, 84002237, 84002522 | 84001184 |
| `typed-word-lost` | 84000451 | |
