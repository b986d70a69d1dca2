"""Records what stock clients send and receive while nodes fail, and checks the record against P1 to P5."""
