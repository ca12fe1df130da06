# Choosing the precision

**Problem.** bfloat16 was selected wherever the hardware has it. On pythia-14m that alone costs more loss than many
rounds gain, and the member trains another model than the one that the export describes.

| Model | Loss in float32 | In bfloat16 | KL divergence of bfloat16 from float32 |
| --- | --- | --- | --- |
| pythia-14m | 4.377 | 4.819 | 0.42 |
| distilgpt2 | 3.205 | 3.206 | 0.0036 |
| SmolLM2-135M-Instruct | 3.036 | 3.037 | 0.0010 |
| SmolLM2-360M | 2.548 | 2.549 | 0.0012 |

The losses are on up to 2,048 tokens of the package's public text, and the divergences on its first 512.

| Option | Verdict |
| --- | --- |
| Always float32 | Halves the speed on a CPU with bfloat16, and doubles a GPU's memory. |
| Follow the checkpoint's dtype | Right for these four by luck (pythia-14m is float16), but distilgpt2 loses half its speed. |
| Compare the two losses | Errors of either sign cancel, so a small sample can hide a difference. |
| Compare the predicted distributions | Chosen. The divergence is the expected increase of the loss and has no such noise. bfloat16 is the default up to 0.01 nats. |
| Measure once, at the operator | Saves each member 8 s of one core on SmolLM2-360M, but kernels differ between devices, and the time overlaps the download of version 0. |

A float32 copy of a 7B model does not fit where its training does, so the measurement converts one block at a time.

A member's own choice, including the Trainer's `bf16=True`, is refused above 0.03 nats on the run's probe tokens. These are
only 32 tokens long, and pythia-14m's error grows with the position: it shows 0.088 there. GPT-2 shows 0.007, and
pythia-14m in float16 0.003.

**Trainable 16-bit tensors.** bfloat16 cannot add 0.002 to 1, so a normalization weight in `modules_to_save` lost most small steps.
Converting such a module to float32 would need casts around it and would change the logits. Instead the parameter is stored
in float32 and rounded each time the module reads it, which gives the logits of the export loaded in 16 bits.
