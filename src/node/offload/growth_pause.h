#pragma once

namespace fhv {

class Volume;

// True while `volume` serves no request because this node starts a generation that adds data shards to it.
bool is_paused_for_growth(Volume& volume);

}  // namespace fhv
