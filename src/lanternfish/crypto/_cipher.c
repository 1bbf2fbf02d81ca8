/* cipher.py again, in C. That module defines what these classes do, and serves when this is not built.
 *
 * The cipher is OpenSSL's. The only bytes from strangers are the argument of `open`, whose length is checked
 * before any is read. Nothing here releases the interpreter's lock, so no two calls overlap.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <openssl/evp.h>
#include <structmember.h>

enum { KEY = 32, NONCE = 12, COUNTER = 4, TAG = 16, WINDOW = 1024, LONGEST = 1 << 30 };

typedef struct {
    PyObject_HEAD
    EVP_CIPHER_CTX *cipher;
    unsigned offset; /* of the counters on the wire from the cells' numbers */
    long long next;  /* the next number to seal, or one above the highest opened */
} Encrypter;

typedef struct {
    Encrypter keyed;
    long long number;            /* of the cell last opened */
    uint8_t missing[WINDOW / 8]; /* bit n % WINDOW: cell n, one of the WINDOW below `next`, has yet to come */
} Decrypter;

static int set_key(Encrypter *self, PyObject *args, int sealing) {
    const unsigned char *key;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "y#I", &key, &length, &self->offset))
        return -1;
    if (length != KEY || self->cipher) {
        PyErr_SetString(PyExc_ValueError, "a cipher takes one key, of 32 bytes");
        return -1;
    }
    EVP_CIPHER_CTX *cipher = EVP_CIPHER_CTX_new();
    if (!cipher || !EVP_CipherInit_ex(cipher, EVP_aes_256_gcm(), NULL, key, NULL, sealing)) {
        EVP_CIPHER_CTX_free(cipher);
        PyErr_SetString(PyExc_RuntimeError, "OpenSSL cannot set up AES-GCM");
        return -1;
    }
    self->cipher = cipher;
    return 0;
}

static void destroy(Encrypter *self) {
    EVP_CIPHER_CTX_free(self->cipher); /* which wipes the key */
    Py_TYPE(self)->tp_free(self);
}

/* Runs the cipher over one cell. When opening, true means that the tag matched. */
static int crypt_cell(Encrypter *self, long long number, const void *from, void *to, int length, void *expected) {
    unsigned char nonce[NONCE] = {0};
    int written;
    for (int i = 0; i < 8; i++)
        nonce[NONCE - 1 - i] = (unsigned char)(number >> 8 * i);
    return self->cipher && EVP_CipherInit_ex(self->cipher, NULL, NULL, NULL, nonce, -1) &&
           (!expected || EVP_CIPHER_CTX_ctrl(self->cipher, EVP_CTRL_AEAD_SET_TAG, TAG, expected) > 0) &&
           EVP_CipherUpdate(self->cipher, to, &written, from, length) &&
           EVP_CipherFinal_ex(self->cipher, (unsigned char *)to + length, &written) > 0;
}

static PyObject *seal(Encrypter *self, PyObject *argument) {
    char *plaintext;
    Py_ssize_t length;
    if (PyBytes_AsStringAndSize(argument, &plaintext, &length) < 0)
        return NULL;
    if (length > LONGEST || self->next < 0 || self->next == LLONG_MAX)
        return PyErr_Format(PyExc_OverflowError, "the length or the number is out of range");
    PyObject *result = PyBytes_FromStringAndSize(NULL, COUNTER + length + TAG);
    if (!result)
        return NULL;
    unsigned char *sealed = (unsigned char *)PyBytes_AS_STRING(result);
    long long number = self->next++;
    uint32_t counter = (uint32_t)number + self->offset;
    for (int i = 0; i < COUNTER; i++)
        sealed[COUNTER - 1 - i] = (unsigned char)(counter >> 8 * i);
    if (!crypt_cell(self, number, plaintext, sealed + COUNTER, (int)length, NULL) ||
        EVP_CIPHER_CTX_ctrl(self->cipher, EVP_CTRL_AEAD_GET_TAG, TAG, sealed + COUNTER + length) <= 0) {
        Py_DECREF(result);
        return PyErr_Format(PyExc_RuntimeError, "OpenSSL cannot seal");
    }
    return result;
}

static uint8_t *byte_of(Decrypter *self, long long number) { return &self->missing[number % WINDOW / 8]; }
static uint8_t bit_of(long long number) { return (uint8_t)(1 << number % 8); }

static PyObject *open_cell(Decrypter *self, PyObject *argument) {
    unsigned char *sealed;
    Py_ssize_t length;
    if (PyBytes_AsStringAndSize(argument, (char **)&sealed, &length) < 0)
        return NULL;
    if (length < COUNTER + TAG || length > LONGEST)
        Py_RETURN_NONE;
    length -= COUNTER + TAG;

    uint32_t counter = 0;
    for (int i = 0; i < COUNTER; i++)
        counter = counter << 8 | sealed[i];
    long long next = self->keyed.next;
    long long number = next + (int32_t)(counter - self->keyed.offset - (uint32_t)next);
    if (number < next && (number < 0 || number < next - WINDOW || !(*byte_of(self, number) & bit_of(number))))
        Py_RETURN_NONE;

    PyObject *plaintext = PyBytes_FromStringAndSize(NULL, length);
    if (!plaintext)
        return NULL;
    unsigned char *body = sealed + COUNTER;
    if (!crypt_cell(&self->keyed, number, body, PyBytes_AS_STRING(plaintext), (int)length, body + length)) {
        Py_DECREF(plaintext);
        Py_RETURN_NONE;
    }
    for (long long skipped = Py_MAX(next, number - WINDOW); skipped < number; skipped++)
        *byte_of(self, skipped) |= bit_of(skipped);
    *byte_of(self, number) &= ~bit_of(number);
    self->keyed.next = Py_MAX(next, number + 1);
    self->number = number;
    return plaintext;
}

static int init_encrypter(Encrypter *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    return set_key(self, args, 1);
}

static int init_decrypter(Decrypter *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    self->number = -1;
    return set_key(&self->keyed, args, 0);
}

static PyTypeObject EncrypterType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "lanternfish.crypto._cipher.Encrypter",
    .tp_basicsize = sizeof(Encrypter),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)init_encrypter,
    .tp_dealloc = (destructor)destroy,
    .tp_methods = (PyMethodDef[]){{"seal", (PyCFunction)seal, METH_O, NULL}, {0}},
    .tp_members = (PyMemberDef[]){{"count", T_LONGLONG, offsetof(Encrypter, next), 0, NULL}, {0}},
};

static PyTypeObject DecrypterType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "lanternfish.crypto._cipher.Decrypter",
    .tp_basicsize = sizeof(Decrypter),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)init_decrypter,
    .tp_dealloc = (destructor)destroy,
    .tp_methods = (PyMethodDef[]){{"open", (PyCFunction)open_cell, METH_O, NULL}, {0}},
    .tp_members = (PyMemberDef[]){{"number", T_LONGLONG, offsetof(Decrypter, number), READONLY, NULL}, {0}},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "lanternfish.crypto._cipher", .m_size = -1};

PyMODINIT_FUNC PyInit__cipher(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &EncrypterType) < 0 || PyModule_AddType(module, &DecrypterType) < 0))
        Py_CLEAR(module);
    return module;
}
