"""Counts word errors with the model `openai/whisper-base`, which it downloads from Hugging Face."""

import json
import re
import shutil
from pathlib import Path
from typing import Any

import jiwer
import numpy as np
from ctranslate2.specs import WhisperSpec
from faster_whisper import WhisperModel
from huggingface_hub import hf_hub_download
from safetensors.numpy import load_file
from scipy import signal

from .sounds import Samples

MODEL = "openai/whisper-base"
DIGITS = "zero one two three four five six seven eight nine".split()


def convert_model(directory: Path) -> None:
    """Write the model in CTranslate2's format, whose own converter would need PyTorch."""
    config = json.loads(Path(hf_hub_download(MODEL, "config.json")).read_bytes())
    weights = load_file(hf_hub_download(MODEL, "model.safetensors"))
    spec = WhisperSpec(*[config["encoder_layers"], config["encoder_attention_heads"]] * 2)

    def set_linear(target: Any, *names: str) -> None:
        zeros = np.zeros(config["d_model"], np.float32)
        target.weight = np.concatenate([weights[f"{name}.weight"] for name in names])
        target.bias = np.concatenate([weights.get(f"{name}.bias", zeros) for name in names])

    def set_norm(target: Any, name: str) -> None:
        target.gamma, target.beta = weights[f"{name}.weight"], weights[f"{name}.bias"]

    def set_attention(target: Any, name: str, groups: list[Any]) -> None:
        for linear, parts in zip(target.linear, groups, strict=True):
            set_linear(linear, *(f"{name}.{part}_proj" for part in parts))
        set_norm(target.layer_norm, f"{name}_layer_norm")

    for side, stack in [("model.encoder", spec.encoder), ("model.decoder", spec.decoder)]:
        stack.position_encodings.encodings = weights[f"{side}.embed_positions.weight"]
        set_norm(stack.layer_norm, f"{side}.layer_norm")
        for index, layer in enumerate(stack.layer):
            prefix = f"{side}.layers.{index}"
            set_attention(layer.self_attention, f"{prefix}.self_attn", ["qkv", ["out"]])
            set_linear(layer.ffn.linear_0, f"{prefix}.fc1")
            set_linear(layer.ffn.linear_1, f"{prefix}.fc2")
            set_norm(layer.ffn.layer_norm, f"{prefix}.final_layer_norm")
            if stack is spec.decoder:
                set_attention(layer.attention, f"{prefix}.encoder_attn", ["q", "kv", ["out"]])
    set_linear(spec.encoder.conv1, "model.encoder.conv1")
    set_linear(spec.encoder.conv2, "model.encoder.conv2")
    spec.decoder.embeddings.weight = weights["model.decoder.embed_tokens.weight"]
    spec.decoder.projection.weight = spec.decoder.embeddings.weight

    tokenizer_path = Path(hf_hub_download(MODEL, "tokenizer.json"))
    tokenizer = json.loads(tokenizer_path.read_bytes())
    added_ids = {token["content"]: token["id"] for token in tokenizer["added_tokens"]}
    token_ids = tokenizer["model"]["vocab"] | added_ids
    timestamps = [f"<|{n * 0.02:.2f}|>" for n in range(config["vocab_size"] - len(token_ids))]
    spec.register_vocabulary(sorted(token_ids, key=token_ids.get) + timestamps)
    spec.config.suppress_ids = config["suppress_tokens"]
    spec.config.suppress_ids_begin = config["begin_suppress_tokens"]
    spec.config.lang_ids, spec.config.alignment_heads = list(range(50259, 50358)), [(0, 0)]
    spec.validate()
    spec.optimize(quantization="int8")
    spec.save(str(directory))
    shutil.copy(tokenizer_path, directory)


def normalize_text(text: str) -> str:
    """Return lower-case words with no punctuation, and digits as words."""
    words = re.findall(r"[a-zæøå']+|\d", text.lower())
    return " ".join(DIGITS[int(word)] if word.isdigit() else word for word in words)


class Recognizer:
    def __init__(self, directory: Path) -> None:
        convert_model(directory)
        self.model = WhisperModel(str(directory), compute_type="int8", cpu_threads=4)

    def transcribe_speech(self, samples: Samples, language: str = "en") -> str:
        audio = signal.resample_poly(samples, 1, 3).astype(np.float32)
        segments, _ = self.model.transcribe(
            audio, language, beam_size=1, temperature=0, without_timestamps=True, max_new_tokens=160
        )
        return " ".join(segment.text for segment in segments)

    def count_errors(self, expected_text: str, samples: Samples) -> tuple[int, int]:
        return count_word_errors(expected_text, self.transcribe_speech(samples))


def count_word_errors(expected_text: str, text: str) -> tuple[int, int]:
    """Return the word errors, which are at most the word count, and the word count."""
    expected = normalize_text(expected_text)
    result = jiwer.process_words(expected, normalize_text(text))
    word_count = len(expected.split())
    error_count = result.substitutions + result.deletions + result.insertions
    return min(error_count, word_count), word_count
