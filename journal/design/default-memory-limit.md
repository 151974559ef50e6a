# The default memory limit

**Problem.** With the fixed default of 1 GiB, a node refused acquires at 744,901 handles of 1 KB. A dense node has 500,000, and the loss of a zone adds 250,000. In a container of 1 GiB, the same default let the kernel end the process instead.

| Option | On 32 GiB | Verdict |
|---|---|---|
| A larger constant | | Wrong for every small container |
| A quarter of the available memory | 8 GiB, up to 24 GiB resident | Leaves nothing for the application's 500,000 connections, or for a second node |
| A share of the memory that is free at the start | Varies | Depends on the order in which processes start, and on the page cache |
| An eighth, between 1 and 8 GiB | 4 GiB, up to 12 GiB resident | Chosen. It holds twice the density with a zone's share |

Below 4 GiB the default is a quarter, so hosts of 4 to 8 GiB keep the earlier limit. `automemlimit` reads the cgroup, since both versions and their nesting are not particular to this product.
