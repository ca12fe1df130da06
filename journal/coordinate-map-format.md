# The coordinate map in Go

**Problem.** A run trains in whitened coordinates, but every directory that a user sees must be an ordinary PEFT adapter,
and a client that does not know the map must not train the vector as plain LoRA.

| Option | For | Against |
| --- | --- | --- |
| The initial directory holds the mapped vector | no inverse needed | PEFT loads it without an error and gives wrong logits |
| The directory is plain, and `run create` inverts the map (chosen) | any adapter or export starts a run | rounding noise of 1e-7 in version 0 |

The inverse is the Woodbury identity with the vectors' real Gram matrix, so vectors stored in F16 need not be orthonormal.
Mapped tensors are renamed in the specification. That stops a client that ignores both the format version and the
protocol level, and makes `run create` refuse what a 0.1.0 `export` writes for such a run.

## Version 0

The initial A is +c or -c in mapped coordinates, which compresses to about a bit per value, but the noise of the round
trip would fill the low mantissa bytes. Rounding always would damage a trained export. So a tensor is rounded to bfloat16
values only if these map back to the plain tensor within 2^-21. Checked against NumPy on a 34.7M-parameter adapter with
32 vectors per tensor: all 17,039,360 values of A came back exactly, B kept full precision, and the export differed from
the initial adapter by at most 3.3e-8 (relative L2 norm per tensor). `run create` took 4.7 CPU seconds and `export` 2.9.

## A wrong guess

`gonum`'s `Dense.Product` is documented to choose the cheapest order. For one row of 65,536 values and one vector, a process
that used it reached 34 GB, the size of the square intermediate, and did not finish. The unit tests had rows of 400 and passed; the
test with real processes found it. The products now have a fixed order.
