# The manual's structure

**Problem.** A reviewer of commit 5fbf26e could run the demo, but judged the manual unusable in an outage. It had no glossary,
protocol rules stood among the operator's steps, and 59 known issues filled 74% of the README.

| Commit | Words in `docs/`, without benchmarks, known issues and older releases |
|---|---|
| 5fbf26e | 31,227 |
| Before 0aa0b1ee, with the new features | 38,220 |
| 0aa0b1ee | 14,880 |

| Option | Verdict |
|---|---|
| Keep every rule, in compressed sentences | That was the old manual. Its readers could not follow those sentences |
| Ten pages of about 10,000 words, as the reviewer proposed | Not built. Its glossary, troubleshooting by error and appendices were adopted |
| **Short pages by task, with the internal rules beside their code** | Chosen |

The rules moved to the READMEs under `internal/`, such as those of [`kv`](../internal/kv/README.md) and the [system group](../internal/cluster/system/README.md).
The project's README lists the pages by what a reader has to do. The changelog keeps one upgrade procedure, and those of older releases have their own page.

`e2e/docs_test.go` runs the code blocks that are marked `sh test`, checks that the commands and flags of the others exist, and resolves the links.
No test checks prose, so [two trials](operator-year.md) ran an operator's tasks from the manual alone. Both found statements that misled.

## After release 0.6

**Problem.** The README had grown back to 4,446 words, 79% of them known issues in sentences that only their authors understood, and its figures cited commits and abandoned runs.
An independent tester (a model) who tried the product as a new user said that it would make management flee. Its headline, 280,000 reads per CPU-second, was seven times the full-size figure.

| Option | Verdict |
|---|---|
| Keep every known issue in the README, in plainer words | About 3,500 words. It hides the eight that can lose data among 80 that cannot |
| A list by severity on its own page | That was the old order. A reader in an outage knows the trigger, not the severity |
| **Ten lines in the README, and a table by cause with trigger, effect, remedy and test** | Chosen. Writing the remedy column showed that many of the old lines had none |

The README now has about 850 words. Releases have numbers, which the changelog maps to commits; three of them call themselves `v0.4.0-dev`, so the table also has their cluster versions.
The benchmarks keep the latest figure of each target, and [their former page](benchmarks-of-release-0.6.md) moved here. The exact error bounds of the clocks and the memory rules of watches moved beside their code.
The README, the changelog and `docs/` fell from 33,500 words to about 29,000, of which 2,700 are the upgrade steps of older releases. That is still far from 18,000: most of the rest states rules that exist, and can go only with them.
