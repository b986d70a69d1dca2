# A page of zeros stays cached after a truncation

**Status:** open.

**Symptom:** One process calls `sendfile` while two others truncate the file and append nonzero bytes. These are the calls that returned
zeros in one run of 4 s each on Linux 7.3:

| truncation by, append by | any sizes | multiples of a page |
|---|---|---|
| ext4 | 57 of 316,856 | 4 of 316,602 |
| tmpfs | 84 of 408,724 | 0 of 464,223 |
| the reader's mount, the reader's mount | 138 of 160,990 | 0 of 311,885 |
| another mount, another mount | 0 of 161,299 | 0 of 223,872 |
| another mount, the reader's mount | 1 of 22,894 | 3 of 92,876 |
| the reader's mount, another mount | 2,144 of 405,306 | 2,373 of 424,615 |

A call that overlaps a truncation can therefore return zeros on local file systems too. On a mount, successive calls return the same zeros.

**Cause, by reading:** Recent kernels read FUSE pages through iomap, which probably zeroes a page beyond the size without a request. The mount
does not know of that page, so no recall drops it. A store to such a page through a mapping would write its zeros back.

**Tried:** Dropping those pages before and after each raise of the size. No whole page of zeros remained on one mount, in 80,270 calls.
The last row kept 1,286 of 281,608 and 541 of 283,496, so it has a further cause.
