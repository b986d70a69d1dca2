# Where the audit log is stored

## Problem

Nothing named who had deleted a volume: the history is part of the configuration, and goes with it. Commands run on any machine without
an orchestrator, and orchestrators keep no state, so no process sees every change.

## Options

They were compared on paper, and the last was built.

| option | cost |
|---|---|
| A file or syslog where the command runs | Whoever asks must find every laptop and every past orchestrator |
| Each node logs the requests that it receives | A command is dozens of requests, the node does not know which command, and a drained node is erased |
| A reserved volume | Moves and repair come for free. But it appears in every scan, count and drain, needs three hosts, and is unavailable in the outages in which operators act most |
| The registrars of the name index | A rebuild copies every entry, so its time would grow with the log, and one from a scan would lose the log |
| Versioned entries in the nodes' metadata, on any three hosts, and a read of the whole fleet | Needs its own handover and repair, about 100 lines |

A read of the whole fleet costs what `fhv node list` does, and it frees the writer from agreeing with anyone on the holders: a writer with
an outdated inventory, or one that skips a frozen node, is still found.

## Choices

- **The event precedes the request.** A killed `volume delete` would otherwise leave a deletion without an author.
- **A failure to record does not stop the request.** The alternative blocks `node retire` and failovers exactly when nodes are missing.
- **A command is recorded unless it is listed as a query**, and an API route if it needs the write token, so a new one cannot be forgotten.
- **Two budgets.** A hypervisor's credential may run `attachment take`, so it must be able to write events. With one budget it could push
  the operators' events out.
- **The store's metadata has no deletion**, so entries take numbered slots, and an evicted slot is reused.
- A writer asks further nodes after 100 ms, and remembers the slow ones for a minute. Without that a frozen holder would add its
  timeout twice to every command.
