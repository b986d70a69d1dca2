# Scheduling the checks of a commit

## Problem

`.ci/run` took 923 s on 32 cores, and tests keep being added. It used 216 minutes of CPU, which is 405 s of the machine.
That omits the nodes of the tests, which run as daemons.

| step | elapsed s | CPU s |
|---|---|---|
| lint | 129 | 3,732 |
| fuzz, with its build | 95 | 1,884 |
| ASan, of which the tests took 159 s | 276 | 3,942 |
| TSan, of which the tests took 127 s | 193 | 2,330 |
| the other tests | about 230 | about 1,100 |

The three test phases mostly wait for timeouts, and the steps ran one after another so that no compiler would delay a node.

## Options

| option | result |
|---|---|
| Run the compilers and clang-tidy under `SCHED_IDLE` beside the tests | Chosen. A waking node preempts them at once. On a machine that something else keeps busy they starve until it is idle. |
| Run the ASan and TSan tests together | Chosen, with a third of the cores as workers each. |
| Turn off expensive clang-tidy checks | Chosen for six, which took 21 of 75 s of matching in a profile of four files. The compiler rejected a sample of four of their faults. |
| Skip `model_test` under ASan | Chosen. It took over 160 s of workers' time, and runs no product code. |
| One build for the fuzzers and ASan | Not tried. The coverage instrumentation would slow the tests. |
| Precompiled headers | Not tried. Parsing is a third of clang-tidy's time, and its matchers walk the headers either way. |

## Result

The new schedule has not been timed on 32 idle cores. Its sanitizer half passed on six shared CPUs, where the ASan and TSan
tests took 524 and 515 s side by side. On two shared CPUs with a warm compiler cache, a whole run took 40 minutes: 5 for the
build, 19 for the tests, and 35 for the lint, which started with the tests.
